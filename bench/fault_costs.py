#!/usr/bin/python3
"""Measures what each fault costs a job on five simulated machines, and prints a Markdown table. Needs root.

Each sample runs a deep job on a new cluster, first without and then with the fault. The fault starts at the
first commit. A tolerated one lasts until the job is complete, and one that affects all nodes ends at once.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from faults.clients import observer, workloads  # noqa: E402
from faults.injector import catalog, disk_faults, sandbox, targets, testbed  # noqa: E402

NODE_COUNT = 5
WORKLOAD = "layered --states 200000 --symbols 4 --depth 30000"
# These need a node without an etcd member.
RELAY_FAULTS = ("relay_partition", "drop_relay_requests", "drop_relay_replies")
# FAULT:SCOPE:ROLE
CASES = [
    *(f"{name}:one:worker" for name, fault in catalog.FAULTS.items()
      if "one" in fault.scopes and name not in RELAY_FAULTS),
    *(f"{name}:{scope}:coordinator" for name in ("kill", "power_loss", "pause", "partition")
      for scope in catalog.TOLERATED_SCOPES),
    "kill:all:worker",
    "power_loss:all:worker",
]
FAILED_CELLS = ["failed"] * 3


def time_job(cluster: testbed.Testbed, workload: workloads.Workload, job: str,
             case: str) -> tuple[float, float]:
    """Returns the seconds from the first commit to completion, and the longest time without a new commit."""
    name, scope, role = case.split(":")
    cluster.wait_until_redundant()
    cluster.operator.run_command("submit", job, *workload.parts, "--workers", NODE_COUNT)
    status = testbed.poll_until(lambda: (output := cluster.operator.run_command("status", job).output)
                                and output["committed_round"] and output, "a round is committed")
    node_ids = targets.select_nodes(cluster, list(cluster.machines), scope, role, status["workers"][0])
    observed_node = (cluster.list_other_nodes(node_ids) or node_ids)[-1]
    commit_times = {status["committed_round"]: time.monotonic()}

    def poll_completion() -> bool:
        status.update(client.run_command("status", job, "--retry-timeout", 0).output or {})
        commit_times.setdefault(status["committed_round"], time.monotonic())
        return status["state"] == "complete"

    endpoint = observer.list_endpoints(cluster.config_file)[observed_node]
    with (observer.connect_to_node(cluster.config_file, endpoint, cluster.history) as client,
          ThreadPoolExecutor(1) as executor, ExitStack() as fault):
        completion = executor.submit(testbed.poll_until, poll_completion, "the job is complete")
        fault.enter_context(catalog.FAULTS[name].inject(cluster, node_ids))
        if scope not in catalog.TOLERATED_SCOPES:
            fault.close()
        completion.result()
    if not workload.expected["fields"].items() <= status.items():
        raise ValueError(f"the status is {status}, expected {workload.expected['fields']}")
    times = list(commit_times.values())
    return times[-1] - times[0], max((end - start for start, end in zip(times, times[1:])), default=0)


def measure_sample(case: str, input_directory: Path) -> dict[str, float]:
    workload = workloads.prepare_workload(WORKLOAD, input_directory)
    cluster = testbed.Testbed(NODE_COUNT, sandbox.STATE_DIRECTORY)
    cluster.wait_until_redundant()
    disk_faults.back_up_disks(cluster, list(cluster.machines))
    baseline_seconds, _ = time_job(cluster, workload, "baseline", "none:one:worker")
    seconds, gap_seconds = time_job(cluster, workload, "faulty", case)
    return {"baseline": baseline_seconds, "added": seconds - baseline_seconds, "gap": gap_seconds}


def measure_case(case: str, input_directory: Path, sample_count: int) -> list[str]:
    command = sandbox.make_sandbox_command(__file__, case, input_directory)
    try:
        samples = [json.loads(subprocess.check_output(command)) for _ in range(sample_count)]
    except subprocess.CalledProcessError:  # The sandbox has printed the cause.
        return FAILED_CELLS
    columns = ([sample[key] for sample in samples] for key in ("gap", "added", "baseline"))
    return [f"{statistics.median(values):.1f} ({max(values):.1f})" for values in columns]


def print_cost_table() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, metavar="FAULT:SCOPE:ROLE")
    parser.add_argument("--samples", type=int, default=3)
    parser.add_argument("--parallel", type=int, default=1, help="the number of concurrent clusters")
    arguments = parser.parse_args()
    if requirement := sandbox.find_missing_requirement():
        sys.exit(requirement)
    print("Seconds: median (maximum)\n")
    print("| fault | nodes | including | longest commit gap | added time | time without the fault |")
    print("| --- | --- | --- | ---: | ---: | ---: |")
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.parallel) as executor:
        workloads.prepare_workload(WORKLOAD, Path(directory))
        futures = [executor.submit(measure_case, case, Path(directory), arguments.samples)
                   for case in arguments.cases]
        for case, future in zip(arguments.cases, futures):
            print(f"| {' | '.join(case.split(':') + future.result())} |", flush=True)
    if any(future.result() == FAILED_CELLS for future in futures):
        sys.exit("a job did not complete with the expected result")


if __name__ == "__main__":
    if sandbox.is_in_sandbox():
        print(json.dumps(measure_sample(sys.argv[1], Path(sys.argv[2]))))
    else:
        print_cost_table()
