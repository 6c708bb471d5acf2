"""The HTTP API against its OpenAPI description, its authentication and its limits."""

import base64
import json
import re
import resource
import signal
import socket
import subprocess
from contextlib import ExitStack, closing
from urllib.parse import quote, urlencode

import jsonschema
import pytest
import yaml
from support.local_cluster import PROJECT_DIRECTORY, TIMEOUT_SECONDS, wait_until

DESCRIPTION = yaml.safe_load((PROJECT_DIRECTORY / "docs/reference/openapi.yaml").read_text())
OPERATIONS = {operation["operationId"]: (method, path) for path, item in DESCRIPTION["paths"].items()
              for method, operation in item.items() if method != "parameters"}
PROTECTED_ROUTES = [route for operation_id, route in OPERATIONS.items() if operation_id != "get_health"]
MAX_CONNECTION_COUNT = 1024


def resolve_reference(item):
    if "$ref" not in item:
        return item
    _, _, section, name = item["$ref"].split("/")
    return DESCRIPTION["components"][section][name]


def validate_value(value, schema):
    jsonschema.validate(value, {**schema, "components": DESCRIPTION["components"]})


def call_operation(cluster, operation_id, status=200, body=None, **values):
    """Sends a request, checks it and its response against the description, and returns any JSON."""
    method, path = OPERATIONS[operation_id]
    item = DESCRIPTION["paths"][path]
    operation = item[method]
    query = {}
    for parameter in map(resolve_reference, item.get("parameters", []) + operation.get("parameters", [])):
        if parameter.get("required") or parameter["name"] in values:
            query[parameter["name"]] = values.pop(parameter["name"])
            validate_value(query[parameter["name"]], parameter["schema"])
    assert not values
    if isinstance(body, (dict, list)):
        validate_value(body, operation["requestBody"]["content"]["application/json"]["schema"])
        body = json.dumps(body)

    target = path.format(name=query.pop("name", "")) + "?" + urlencode(query)
    response = cluster.send_request(method.upper(), target, body)

    assert response.status == status, response.body
    described = resolve_reference(operation["responses"].get(str(status), operation["responses"]["default"]))
    schema = described["content"][response.headers.get_content_type()].get("schema")
    if schema is None:
        return None
    validate_value(json.loads(response.body), schema)
    return json.loads(response.body)


def encode_basic_credentials(password):
    return "Basic " + base64.b64encode(f"operator:{password}".encode()).decode()


def open_slow_requests(stack, cluster, request_count, target, body_size):
    """Sends only the headers. The connections stay open until `stack` closes."""
    headers = {"Authorization": f"Bearer {cluster.load_config()['token']}", "Content-Length": str(body_size),
               "Expect": "100-continue"}
    for _ in range(request_count):
        connection = stack.enter_context(closing(cluster.open_connection()))
        connection.request("POST", target, headers=headers)
        assert connection.sock.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"


def test_description_has_exactly_the_routes_of_the_server():
    source = (PROJECT_DIRECTORY / "src/server/routes.cpp").read_text()
    routes = re.findall(r'\{"([A-Z]+)", "(/[^"]*)"', source)
    assert {(method.lower(), path) for method, path in routes} == set(PROTECTED_ROUTES)


def test_every_operation_matches_the_description(cluster, job_name, small_input):
    called_operations = set()

    def call(operation_id, **arguments):
        called_operations.add(operation_id)
        return call_operation(cluster, operation_id, **arguments)

    cluster.run("upload", job_name, small_input)
    [part] = call("list_parts", name=job_name)
    job = {"name": job_name, "job_id": call("begin_upload", name=job_name, checked=1, body=part)["job_id"]}
    call("store_segment", status=400, body=b"not a segment", checksum=0, first_state=0,
         row_count=part["row_count"], **part["shape"], **job)
    checked = call("check_parts", body={"parts": [part]}, **job)
    assert checked["is_stored"] == [True]
    call("store_symbols", body=b"bmFtZXM=", hash="0" * 64, **job)
    assert call("get_symbols", **job) == {"hash": "", "content": ""}
    finished = {"range": part, "checksum": 0, "hash": [0, 0], "receipts": []}
    for status, members in [(409, []), (400, [{"row_count": 1, "hash": [0, 0]}])]:
        call("finish_parts", status=status, body=[{**finished, "members": members}], **job)
    assert call("get_status", name=job_name)["state"] == "uploading"
    call("read_rows", status=422, first_state=0, end_state=1, **job)
    call("submit_job", status=409, **job)
    status = call("submit_job", workers=2, jumps="off",
                  expect_input_digest=cluster.run_json("info", small_input)["digest"], **job)
    while status["finished_at"] is None:
        status = call("wait_for_status", name=job_name, revision=status["revision"], timeout_ms=1000)
    for operation_id in ["read_rows", "read_state_map"]:
        call(operation_id, first_state=0, end_state=1, **job)
        call(operation_id, status=400, first_state=0, end_state=2**32 - 1, **job)
    for operation_id in ["read_state_ids", "read_label_table"]:
        call(operation_id, status=400, first_state=0, end_state=1, **job)
    for operation_id in ["list_jobs", "get_cluster_status", "get_metrics", "get_status_page",
                         "get_style_sheet", "get_script"]:
        call(operation_id)
    assert call("cancel_job", **job)["state"] == "complete"
    call("record_refusal", body={"is_different_input": True, "reason": "other rows"}, **job)
    call("submit_job", status=409, **job)
    call("delete_fragments", status=409, job_id=job["job_id"])
    call("delete_job", **job)
    call("delete_fragments", job_id=job["job_id"])
    call("get_status", status=404, name=job_name)
    call("create_job", status=404, **job)
    job["job_id"] = 2**53 - 1 - job["job_id"]
    assert call("create_job", replaced_job_id=0, **job)["requires_job_id"]
    call("wait_for_status", name=job_name, revision=0, timeout_ms=2**32)
    call("get_health")
    assert called_operations == set(OPERATIONS)


@pytest.mark.parametrize("authorization",
                         [None, "Bearer ", "Bearer wrong", encode_basic_credentials("wrong")])
def test_request_without_the_token_reads_and_changes_nothing(cluster, complete_job, authorization):
    for method, path in [*PROTECTED_ROUTES, ("get", "/unknown")]:
        response = cluster.send_request(method.upper(), path.format(name=complete_job["name"]),
                                        headers={"Authorization": authorization})
        assert response.status == 401
        assert json.loads(response.body) == {"error": "the request does not have the token of this cluster"}
    assert cluster.run_json("status", complete_job["name"]) == complete_job


def test_command_with_a_wrong_token_fails(cluster, tmp_path):
    config_file = tmp_path / "client.toml"
    token = cluster.load_config()["token"]
    config_file.write_text(cluster.config_file.read_text().replace(token, token[::-1]))
    assert "token" in cluster.run("jobs", "--config", config_file, exit_code=1).stderr


def test_basic_authentication_is_read_only(cluster, complete_job):
    headers = {"Authorization": encode_basic_credentials(cluster.load_config()["token"])}
    target = f"/v1/jobs/{complete_job['name']}"
    assert cluster.send_request("DELETE", target, headers=headers).status == 403
    assert cluster.send_request("GET", target, headers=headers).status == 200


@pytest.mark.parametrize("headers, expected_status", [
    ({"Content-Length": "1000", "Authorization": None}, 401),
    ({"Content-Length": str((16 << 20) + 1)}, 413),
    ({"Content-Length": "-1"}, 400),
    ({"Transfer-Encoding": "chunked"}, 411),
    ({"Padding": "x" * 8192}, 431),
])
def test_request_is_refused_before_its_body_is_sent(cluster, headers, expected_status):
    assert cluster.send_request("POST", "/v1/jobs/job/segments", headers=headers).status == expected_status


@pytest.mark.parametrize("body", [
    "", "{}", "[" * 30_000 + "]" * 30_000,
    json.dumps({"shape": {"state_count": 2**64 + 1, "symbol_count": 1, "start_state": 0},
                "first_state": 0, "row_count": 1}),
], ids=["empty", "no fields", "deep", "overflow"])
def test_invalid_body_creates_no_job(cluster, job_name, body):
    assert cluster.send_request("POST", f"/v1/jobs/{job_name}/uploads?checked=1", body).status == 400
    cluster.run("status", job_name, exit_code=2)


@pytest.mark.parametrize("name", ["..", "../escape", "a/b", "<b>job", "a b", "a?b", "x" * 129, "é", ""])
def test_invalid_job_name_is_refused(cluster, small_input, name):
    assert "job name" in cluster.run("submit", name, small_input, exit_code=2).stderr
    response = cluster.send_request("POST", f"/v1/jobs/{quote(name, safe='<>')}/submit")
    assert (response.status, response.headers.get_content_type()) == (400, "application/json")


def test_idle_and_slow_clients_do_not_block_others(start_cluster, small_input):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster = start_cluster(1)
    address = cluster.get_address()
    with ExitStack() as stack:
        open_slow_requests(stack, cluster, 100, "/v1/jobs/slow/uploads", body_size=100)
        idle_sockets = [stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
                        for _ in range(MAX_CONNECTION_COUNT)]

        assert cluster.run_json("submit", "job", small_input, "--wait")["state"] == "complete"
        assert idle_sockets[0].recv(1) == b""


def test_upload_waits_for_transfer_memory(start_cluster, small_input):
    cluster = start_cluster(1)
    with ExitStack() as stack:
        open_slow_requests(stack, cluster, 16, "/v1/jobs/slow/segments", body_size=16 << 20)
        with cluster.start_process("upload", "job", small_input, stderr=subprocess.PIPE) as process:
            assert any("too many transfers" in line for line in process.stderr)
            assert cluster.run_json("status", "job")["state"] == "uploading"
            stack.close()
            assert process.wait(TIMEOUT_SECONDS) == 0


def test_metrics_have_the_prometheus_format(cluster):
    family = r"# HELP (dfamin_\w+) .+\n# TYPE \1 (gauge|counter)\n(\1(\{.+\})? [-+.e\d]+\n)+"
    text = cluster.send_request("GET", "/metrics").body.decode()
    assert text and not re.sub(family, "", text)


def test_node_without_quorum_refuses_transfers_before_using_storage(start_cluster, small_input):
    cluster = start_cluster(3)
    complete_job_id = cluster.run_json("submit", "complete", small_input, "--wait")["job_id"]
    cluster.run("upload", "uploading", small_input)
    uploading_job_id = cluster.run_json("status", "uploading")["job_id"]
    [part] = call_operation(cluster, "list_parts", name="uploading")
    for node_id in (1, 2):
        cluster.signal_node(node_id, signal.SIGKILL)
    wait_until(lambda: b"lack of a quorum" in cluster.send_request("GET", "/v1/jobs").body)

    read_reply = call_operation(cluster, "read_rows", status=503, name="complete", job_id=complete_job_id,
                                first_state=0, end_state=1)
    store_reply = call_operation(cluster, "store_segment", status=503, body=b"not a segment",
                                 name="uploading", job_id=uploading_job_id, checksum=0, first_state=0,
                                 row_count=part["row_count"], **part["shape"])

    assert "lack of a quorum" in read_reply["error"]
    assert "lack of a quorum" in store_reply["error"]
