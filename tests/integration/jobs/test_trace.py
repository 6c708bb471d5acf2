"""The trace of collective operations, and its summary."""

import csv
import sys
import time

import pytest
from support.local_cluster import PROJECT_DIRECTORY, run_program, wait_until


def read_rows(file):
    return list(csv.DictReader(file.read_text().splitlines()))


def test_all_nodes_trace_the_same_operations(start_cluster, small_input, tmp_path):
    cluster = start_cluster(3)
    cluster.stop_nodes()
    for config_file in cluster.directory.glob("node-*/node.toml"):
        config_file.write_text(f'trace_directory = "{tmp_path}"\n{config_file.read_text()}')
    cluster.start_nodes()
    start_time = time.time()
    status = cluster.run_json("submit", "traced.job", small_input, "--workers", 3, "--wait")
    files = [max(tmp_path.glob(f"traced.job.*.{node_id}.trace.csv"), key=lambda file: file.stat().st_mtime)
             for node_id in range(3)]
    wait_until(lambda: len({file.read_text().count("\n") for file in files}) == 1)

    traces = [read_rows(file) for file in files]
    assert len({tuple((row["phase"], row["round"], row["kind"]) for row in rows) for rows in traces}) == 1
    for rows in traces:
        assert start_time < int(rows[0]["end_us"]) / 1e6 < int(rows[-1]["end_us"]) / 1e6 < time.time()
        assert all(int(row["network_us"]) <= int(row["call_us"]) + 1 for row in rows)
        assert any(row["step"] for row in rows)
        assert 0 < sum(int(row["bytes"]) for row in rows)
    assert int(traces[0][-1]["round"]) == status["round"]

    script = PROJECT_DIRECTORY / "bench/summarize_trace.py"
    summary = run_program(sys.executable, script, tmp_path).splitlines()
    assert summary[-1].split()[:2] == ["total", str(len(traces[0]))]
    assert summary[-2].startswith("verification")

    tables = run_program(sys.executable, PROJECT_DIRECTORY / "bench/tabulate_delays.py", tmp_path)
    arrival, activity, causes = [list(map(float, line.split("|")[2:-1]))
                                 for line in tables.splitlines() if line.startswith("| total")][-3:]
    operation_count, median_seconds, most_seconds, last_seconds, _ = arrival
    assert operation_count == len(traces[0])
    assert 0 < median_seconds <= most_seconds <= last_seconds
    assert sum(activity[:6]) == pytest.approx(most_seconds, abs=0.01)
    assert sum(causes) == pytest.approx(last_seconds - median_seconds, abs=0.01)
