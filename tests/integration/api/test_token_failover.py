"""A client passes over a node that refuses its token, unless most nodes do."""

from support.api_requests import send_with_token
from support.local_cluster import wait_until


def test_refused_token_is_final_only_on_a_majority(start_cluster, small_input, tmp_path):
    cluster = start_cluster(3)
    token = cluster.load_config()["token"]
    cluster.run("submit", "nightly", small_input, "--wait")

    def replace_token(node_id):
        path = cluster.directory / f"node-{node_id}/node.toml"
        path.with_suffix(".new").write_text(path.read_text().replace(token, "other-token-of-this-node"))
        path.with_suffix(".new").replace(path)
        wait_until(lambda: send_with_token(cluster, token, node_id=node_id) == 401)

    replace_token(0)
    for _ in range(15):  # Each client starts at a random node.
        cluster.run("download", "nightly", "-o", tmp_path / "output.dfa")
    replace_token(1)
    replace_token(2)
    message = cluster.run("wait", "nightly", exit_code=1).stderr
    assert "token" in message and "https://" in message
