"""The metrics of a real cluster, and the example rules that use them."""

import re

import pytest
import yaml
from support.local_cluster import PROJECT_DIRECTORY, run_program, wait_until
from support.pause_points import JobPause

RULES_FILE = PROJECT_DIRECTORY / "examples/alerts.yml"
# Samples at intervals of one minute, for 30 hours.
HEALTHY_SERIES = {
    "dfamin_connected": "1x1800",
    "dfamin_unreadable_jobs": "0x1800",
    'dfamin_job_last_progress_timestamp_seconds{name="nightly"}': "0+60x1800",
    'dfamin_job_age_seconds{name="nightly"}': "600x1800",
    "dfamin_last_success_timestamp_seconds": "0x1000 60000x400 0x400",
    "dfamin_last_failure_timestamp_seconds": "0x10 600x1790",
    "dfamin_down_nodes": "0x1795 1x5",
    "dfamin_fully_redundant": "1x1790 0x10",
}
FAULTS = {
    "DfaminNoQuorum": {"dfamin_connected": "1x1700 0x100"},
    "DfaminJobUnreadable": {"dfamin_unreadable_jobs": "0x1700 1x100"},
    "DfaminJobWithoutProgress": {'dfamin_job_last_progress_timestamp_seconds{name="nightly"}': "100000x1800"},
    "DfaminJobFailed": {"dfamin_last_failure_timestamp_seconds": "0x1700 102000x100"},
    "DfaminJobLate": {'dfamin_job_age_seconds{name="nightly"}': "0+60x1800"},
    "DfaminNoRecentSuccess": {"dfamin_last_success_timestamp_seconds": "60x1800"},
    "DfaminNodesDown": {"dfamin_down_nodes": "0x1700 3x100"},
    "DfaminNotRedundant": {"dfamin_fully_redundant": "1x1730 0x70"},
}
NEVER_SUCCESSFUL_SERIES = HEALTHY_SERIES | {"dfamin_last_success_timestamp_seconds": "0x1800"}
RESUMED_JOB_SERIES = HEALTHY_SERIES | {
    'dfamin_job_last_progress_timestamp_seconds{name="nightly"}': "_x1799 100000x1"}
NEW_CLUSTER_SERIES = {"dfamin_connected": "_x1700 1x100",
                      "dfamin_last_success_timestamp_seconds": "_x1700 0x100",
                      "dfamin_last_failure_timestamp_seconds": "_x1700 0x100"}


@pytest.mark.parametrize("alert, series", [
    (None, HEALTHY_SERIES), (None, NEW_CLUSTER_SERIES), (None, RESUMED_JOB_SERIES),
    ("DfaminNoRecentSuccess", NEVER_SUCCESSFUL_SERIES),
    *((alert, HEALTHY_SERIES | series) for alert, series in FAULTS.items())])
def test_each_fault_fires_only_its_alert(alert, series, tmp_path):
    expected_samples = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    test_file = tmp_path / "test.yml"
    test_file.write_text(yaml.safe_dump({"rule_files": [str(RULES_FILE)], "tests": [{
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                              "eval_time": "30h", "exp_samples": expected_samples}]}]}))
    run_program("promtool", "test", "rules", test_file)


def test_cluster_exports_the_metrics_of_the_rules(start_cluster, small_input):
    cluster = start_cluster(1)
    assert cluster.read_metrics()["dfamin_last_success_timestamp_seconds"] == 0
    finished_at = cluster.run_json("submit", "first", small_input, "--wait")["finished_at"]
    cluster.run("delete", "first")
    pause = JobPause("second")
    submitted_at = cluster.run_json("submit", "second", small_input)["submitted_at"]

    progress_name = 'dfamin_job_last_progress_timestamp_seconds{name="second"}'
    progress_time = wait_until(lambda: cluster.read_metrics().get(progress_name))
    assert progress_time >= submitted_at
    pause.move_to(min_round=1, is_save=True)
    wait_until(lambda: cluster.read_metrics()[progress_name] > progress_time)
    metrics = cluster.read_metrics()
    assert metrics["dfamin_last_success_timestamp_seconds"] == finished_at
    assert metrics['dfamin_job_age_seconds{name="second"}'] > 0
    assert set(re.findall(r"dfamin_\w+", RULES_FILE.read_text())) <= {name.split("{")[0] for name in metrics}
    run_program("promtool", "check", "metrics", input=cluster.send_request("GET", "/metrics").body.decode())
