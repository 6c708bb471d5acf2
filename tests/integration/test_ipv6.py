import json
import os
import subprocess

import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS

# The kernel ends the nodes with the shell.
UNSHARE_COMMAND = ("unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc")
SCRIPT = """
ip link set lo up
mount --bind hosts /etc/hosts
"$DFAMIN" cluster init --hosts hosts.txt --directory cluster --threads 1
for config_file in cluster/node-*/node.toml; do "$DFAMIN" node --config "$config_file" & done
"$DFAMIN" submit job "$INPUT" --config cluster/client.toml --workers 3 --wait --json > status.json
"""


@pytest.mark.parametrize("addresses", [["::1"] * 3, ["::1", "127.0.0.1", "::1"]], ids=["ipv6", "mixed"])
def test_host_names_with_only_an_ipv6_address_form_a_cluster(tmp_path, small_input, addresses):
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode != 0:
        pytest.skip("private host names require the permission to create namespaces")
    names = [f"node-{index}" for index in range(len(addresses))]
    (tmp_path / "hosts").write_text("".join(map("{} {}\n".format, addresses, names)))
    (tmp_path / "hosts.txt").write_text("".join(f"{name}:74{index}0\n" for index, name in enumerate(names)))
    subprocess.run([*UNSHARE_COMMAND, "sh", "-ec", SCRIPT], cwd=tmp_path, check=True, timeout=TIMEOUT_SECONDS,
                   env={**os.environ, "DFAMIN": BINARY, "INPUT": small_input})
    assert json.loads((tmp_path / "status.json").read_text())["state"] == "complete"
