"""Clusters in a private network that is configured in unusual ways."""

import json
import os
import subprocess

import pytest
from support.local_cluster import BINARY, TIMEOUT_SECONDS
from support.private_network import UNSHARE_COMMAND

JOB_SCRIPT = """
"$DFAMIN" cluster init --hosts hosts.txt --directory cluster --data-directory "$PWD/data" --threads 1
mkdir read-only
mount --bind --read-only cluster read-only
for config_file in read-only/node-*/node.toml; do "$DFAMIN" node --config "$config_file" & done
"$DFAMIN" cluster bootstrap --directory cluster
"$DFAMIN" submit job "$INPUT" --config cluster/client.toml --workers 3 --wait --json > status.json
"""


def run_job(directory, input_path, hosts, setup_command):
    """Returns the final state of a job on one node for each of `hosts`."""
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode != 0:
        pytest.skip("a private network requires the permission to create namespaces")
    (directory / "hosts.txt").write_text("".join(f"{host}:74{index}0\n" for index, host in enumerate(hosts)))
    subprocess.run([*UNSHARE_COMMAND, "sh", "-ec", f"ip link set lo up\n{setup_command}\n{JOB_SCRIPT}"],
                   cwd=directory, check=True, timeout=TIMEOUT_SECONDS,
                   env={**os.environ, "DFAMIN": BINARY, "INPUT": input_path})
    return json.loads((directory / "status.json").read_text())["state"]


@pytest.mark.parametrize("addresses", [["::1"] * 3, ["::1", "127.0.0.1", "::1"]], ids=["ipv6", "mixed"])
def test_host_names_with_only_an_ipv6_address_form_a_cluster(tmp_path, small_input, addresses):
    names = [f"node-{index}" for index in range(len(addresses))]
    (tmp_path / "hosts").write_text("".join(map("{} {}\n".format, addresses, names)))
    assert run_job(tmp_path, small_input, names, "mount --bind hosts /etc/hosts") == "complete"


def test_route_with_a_locked_congestion_control_forms_a_cluster(tmp_path, small_input):
    command = "ip route add local 127.0.0.2 dev lo table local src 127.0.0.2 congctl lock reno"
    assert run_job(tmp_path, small_input, ["127.0.0.2"] * 3, command) == "complete"
