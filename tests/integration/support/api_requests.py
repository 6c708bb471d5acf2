"""Requests of the HTTP API that no command sends."""

import json

SHAPE = {"state_count": 2, "symbol_count": 1, "start_state": 0}
WHOLE_PART = {"shape": SHAPE, "first_state": 0, "row_count": 2}


def send_with_token(cluster, token, method="GET", target="/v1/jobs", node_id=0):
    return cluster.send_request(method, target, headers={"Authorization": f"Bearer {token}"},
                                node_id=node_id).status


def post_json(cluster, job_name, target, body, status=200):
    text = None if body is None else json.dumps(body)
    response = cluster.send_request("POST", f"/v1/jobs/{job_name}/{target}", text)
    assert response.status == status, response.body
    return json.loads(response.body)


def list_first_states(cluster, job_name, query=""):
    while (response := cluster.send_request("GET", f"/v1/jobs/{job_name}/parts?{query}")).status == 429:
        pass
    return [part["first_state"] for part in json.loads(response.body)]
