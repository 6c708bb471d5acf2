"""Runs of nightly.sh that overlap or are interrupted, and the recipe that calls it."""

import json
import os
import random
import re
import signal
import subprocess
from contextlib import ExitStack, contextmanager, suppress
from itertools import count, product
from pathlib import Path

import pytest
from support.local_cluster import BINARY, PROJECT_DIRECTORY, TIMEOUT_SECONDS, wait_until
from support.small_automata import read_table, write_table, write_text

# For install_proxy: the first half of `dfamin submit JOB INPUT [--job-id ID] ...`.
UPLOAD_STEP = f'"{BINARY}" upload "$2" "$3" $(echo "$*" | grep -o -e "--job-id [0-9]*") >&2'
EXIT_BEFORE_SEAL = f'if [ "$1" = submit ]; then {UPLOAD_STEP}; exit 124; fi'


@pytest.fixture
def digests(dfamin, tmp_path, monkeypatch):
    """Of the files 0.dfa and 1.dfa, whose only state has that label."""
    monkeypatch.chdir(tmp_path)
    paths = [write_table(Path(f"{label}.dfa"), [(label, 0)]) for label in range(2)]
    return [dfamin.run_json("info", path)["digest"] for path in paths]


@contextmanager
def start_nightly(cluster, *arguments, prefix=(), **variables):
    environment = {**cluster.environment, "PATH": f"{BINARY.parent}:{os.environ['PATH']}", **variables}
    with subprocess.Popen([*prefix, PROJECT_DIRECTORY / "examples/nightly.sh", *arguments], env=environment,
                          start_new_session=True) as process:
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def run_nightly(cluster, *arguments, **variables):
    with start_nightly(cluster, *arguments, **variables) as process:
        return process.wait(TIMEOUT_SECONDS)


def wait_for_first_run(output):
    wait_until(lambda: any(path.read_text() for path in Path(f"{output}.state").glob("run-*")))


def install_proxy(command):
    """Returns a PATH whose `dfamin` first runs the shell `command`."""
    path = write_text(Path("bin/dfamin").resolve(), f'#!/bin/sh\n{command}\nexec "{BINARY}" "$@"\n')
    path.chmod(0o755)
    return f"{path.parent}:{os.environ['PATH']}"


def list_job_names(cluster):
    return sorted(job["name"] for job in cluster.run_json("jobs"))


def test_earlier_run_does_not_replace_a_later_result(cluster, job_name, digests):
    Path("link.dfa").symlink_to("out.dfa")
    arguments = ["--uploaded", digests[0], "link.dfa", job_name]
    with start_nightly(cluster, *arguments) as earlier_run:
        wait_for_first_run("out.dfa")
        assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", f"{job_name}-corrected") == 0
        cluster.run("upload", job_name, "0.dfa")
        assert earlier_run.wait(TIMEOUT_SECONDS) == 1
    for path, digest in [("1.dfa", digests[1]), ("absent.dfa", digests[0])]:
        assert run_nightly(cluster, path, digest, "out.dfa", job_name) == 2
    assert run_nightly(cluster, *arguments) == 1
    assert read_table(Path("out.dfa"))[0] == [(1, 0)]
    for label in [0, 1, 0]:
        assert run_nightly(cluster, f"{label}.dfa", digests[label], "out.dfa", f"{job_name}-reverted") == 0
        assert read_table(Path("out.dfa"))[0] == [(label, 0)]


def test_run_that_failed_at_its_first_request_keeps_its_order(cluster, job_name, digests):
    arguments = ["0.dfa", digests[0], "out.dfa"]
    assert run_nightly(cluster, *arguments, PATH=install_proxy("exit 124")) == 124
    assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", job_name) == 0
    assert run_nightly(cluster, *arguments) == 1
    assert read_table(Path("out.dfa"))[0] == [(1, 0)]


def test_run_whose_job_was_deleted_keeps_its_order_on_another_day(cluster, job_name, digests):
    with start_nightly(cluster, "--uploaded", digests[0], "out.dfa", f"nightly-2020-01-01-{digests[0]}"):
        wait_for_first_run("out.dfa")
    assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", job_name) == 0
    assert run_nightly(cluster, "0.dfa", digests[0], "out.dfa") == 1
    assert read_table(Path("out.dfa"))[0] == [(1, 0)]
    assert run_nightly(cluster, "0.dfa", digests[0], "out.dfa", f"{job_name}-reverted") == 0
    assert run_nightly(cluster, "0.dfa", digests[0], "out.dfa") == 0


def test_order_of_runs_does_not_depend_on_their_first_request(cluster, job_name, digests):
    search_path = install_proxy("touch requested; until [ -e out.dfa ]; do sleep 0.1; done")
    with start_nightly(cluster, "0.dfa", digests[0], "out.dfa", PATH=search_path) as earlier_run:
        wait_until(Path("requested").exists)
        assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", job_name) == 0
        assert earlier_run.wait(TIMEOUT_SECONDS) == 1
    assert read_table(Path("out.dfa"))[0] == [(1, 0)]


@pytest.mark.parametrize("name, failing_command", [("nightly-2020-01-01", "jobs"), ("undated", "delete")])
def test_run_that_failed_in_its_clean_up_keeps_its_order(start_cluster, digests, name, failing_command):
    cluster = start_cluster(1)
    search_path = install_proxy(f'[ "$1" != {failing_command} ] || [ ! -e out.dfa ] || exit 124')
    arguments = ["0.dfa", digests[0], "out.dfa", name]
    assert run_nightly(cluster, *arguments, PATH=search_path) == 124
    assert read_table(Path("out.dfa"))[0] == [(0, 0)]
    assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", "corrected") == 0
    assert run_nightly(cluster, *arguments) == 1
    assert read_table(Path("out.dfa"))[0] == [(1, 0)]


def test_result_has_the_symbol_names_of_the_input(cluster, job_name, digests):
    path = write_text(Path("input.att"), "0\t1\t97\t97\n1\t2\t8364\t8364\n2\n")
    assert run_nightly(cluster, path, cluster.run_json("info", path)["digest"], "out.att", job_name) == 0
    assert Path("out.att").read_text() == path.read_text()


def test_run_resumes_after_midnight(start_cluster, digests):
    cluster = start_cluster(1)
    arguments = ["0.dfa", digests[0], "out.dfa"]
    Path("out.dfa.json").mkdir()
    assert run_nightly(cluster, *arguments, TZ="AAA+12") == 2
    Path("out.dfa.json").rmdir()
    for job_count in [1, 2]:  # The second run is that of a new night.
        assert run_nightly(cluster, *arguments, TZ="BBB-12") == 0
        assert len(list_job_names(cluster)) == job_count
    assert [job["state"] for job in cluster.run_json("jobs")] == ["complete"] * 2


@pytest.mark.parametrize("interrupted_command", ["create", "submit"])
def test_run_replaces_a_stale_upload_but_not_its_own(cluster, job_name, digests, interrupted_command):
    cluster.run("upload", job_name, "1.dfa")
    arguments = ["0.dfa", digests[0], "out.dfa", job_name]
    step = 'create "$2" "$3" "$4"' if interrupted_command == "create" else 'upload "$2" "$3" "$4" "$5"'
    search_path = install_proxy(f'if [ "$1" = {interrupted_command} ]; then "{BINARY}" {step}; exit 124; fi')
    assert run_nightly(cluster, *arguments, PATH=search_path) == 124
    job_id = cluster.run_json("status", job_name)["job_id"]
    assert run_nightly(cluster, *arguments) == 0
    assert json.loads(Path("out.dfa.json").read_text())["job_id"] == job_id
    assert read_table(Path("out.dfa"))[0] == [(0, 0)]


def test_upload_resumes_after_midnight(start_cluster, digests):
    cluster = start_cluster(1)
    arguments = ["0.dfa", digests[0], "out.dfa"]
    assert run_nightly(cluster, *arguments, PATH=install_proxy(EXIT_BEFORE_SEAL), TZ="AAA+12") == 124
    [job_id] = [job["job_id"] for job in cluster.run_json("jobs")]
    assert run_nightly(cluster, *arguments, TZ="BBB-12") == 0
    assert [(job["job_id"], job["state"]) for job in cluster.run_json("jobs")] == [(job_id, "complete")]


@pytest.mark.parametrize("time_zone", ["AAA+12", "BBB-12"], ids=["same_day", "next_day"])
@pytest.mark.parametrize("command", ["cancel", "delete"])
@pytest.mark.parametrize("has_parts", [False, True])
def test_resumed_run_does_not_depend_on_its_job(start_cluster, digests, has_parts, command, time_zone):
    cluster = start_cluster(1)
    arguments = ["0.dfa", digests[0], "out.dfa"]
    proxy = EXIT_BEFORE_SEAL if has_parts else '[ "$1" != submit ] || { dfamin create "$2"; exit 124; }'
    assert run_nightly(cluster, *arguments, PATH=install_proxy(proxy), TZ="AAA+12") == 124
    cluster.run(command, *list_job_names(cluster))
    assert run_nightly(cluster, *arguments, TZ=time_zone) == 0


@pytest.mark.parametrize("has_later_run_ended", [False, True])
def test_repeated_run_leaves_its_job_name_to_a_later_run(cluster, job_name, digests, has_later_run_ended):
    earlier, later = ([f"{label}.dfa", digests[label], "out.dfa", job_name] for label in range(2))
    for arguments in (earlier, later):
        assert run_nightly(cluster, *arguments, PATH=install_proxy(EXIT_BEFORE_SEAL)) == 124
    if has_later_run_ended:
        assert run_nightly(cluster, *later) == 0
    assert run_nightly(cluster, *earlier) == 1
    assert run_nightly(cluster, *later) == 0
    assert read_table(Path("out.dfa"))[0] == [(1, 0)]


@pytest.mark.parametrize("first_step", ["true", UPLOAD_STEP], ids=["before_upload", "after_upload"])
def test_runs_of_one_input_share_the_default_job(start_cluster, digests, first_step):
    cluster = start_cluster(1)
    search_path = install_proxy(f'if [ "$1" = submit ]; then {first_step}; touch paused\n'
                                'until [ -e second.dfa ]; do sleep 0.1; done; fi')
    with start_nightly(cluster, "0.dfa", digests[0], "first.dfa", PATH=search_path) as first_run:
        wait_until(Path("paused").exists)
        assert run_nightly(cluster, "0.dfa", digests[0], "second.dfa") == 0
        assert first_run.wait(TIMEOUT_SECONDS) == 0
    assert Path("first.dfa").read_bytes() == Path("second.dfa").read_bytes()


def test_run_replaces_a_default_job_that_has_refused_its_input(start_cluster, digests):
    cluster = start_cluster(1)
    arguments = ["0.dfa", digests[0], "out.dfa"]
    assert run_nightly(cluster, "absent.dfa", *arguments[1:]) == 2
    cluster.run("upload", *list_job_names(cluster), "1.dfa")
    assert [run_nightly(cluster, *arguments) for _ in range(2)][1] == 0
    assert read_table(Path("out.dfa"))[0] == [(0, 0)]


def test_run_can_be_repeated_on_the_same_day(start_cluster, digests):
    cluster = start_cluster(1)
    for label in [0, 1, 0]:
        assert run_nightly(cluster, f"{label}.dfa", digests[label], "out.dfa") == 0
        assert read_table(Path("out.dfa"))[0] == [(label, 0)]
    for _ in range(2):
        assert run_nightly(cluster, "1.dfa", digests[1].upper(), "out.dfa", "nightly-2020-01-01") == 0


def test_duplicate_of_a_live_run_fails(cluster, job_name, digests):
    arguments = ["--uploaded", digests[0], "out.dfa", job_name]
    with start_nightly(cluster, *arguments) as first_run:
        wait_for_first_run("out.dfa")
        assert run_nightly(cluster, *arguments) == 1
        cluster.run("upload", job_name, "0.dfa")
        assert first_run.wait(TIMEOUT_SECONDS) == 0


def test_uploaded_parts_with_symbol_names_need_the_job_id(cluster, job_name, digests):
    path = write_text(Path("input.att"), "0\t1\ta\ta\n1\n")
    job_id = cluster.run("create", job_name).stdout.strip()
    cluster.run("upload", job_name, path, "--job-id", job_id)
    arguments = ["--uploaded", cluster.run_json("info", path)["digest"], "out.att", job_name]
    assert run_nightly(cluster, *arguments) == 2
    assert run_nightly(cluster, *arguments, NIGHTLY_JOB_ID=job_id) == 0
    assert Path("out.att").read_text() == path.read_text()


def test_missing_part_is_the_reason_of_the_only_job(start_cluster, digests):
    cluster = start_cluster(1)
    cluster.run("generate", "random", "--states", 10, "--part", "0/2", "-o", "part.dfa")
    assert run_nightly(cluster, "part.dfa", digests[0], "out.dfa") == 2
    [job] = cluster.run_json("jobs")
    assert job["name"].endswith(digests[0]) and "are missing" in job["reason"]


def test_run_that_resumes_after_midnight_stays_the_earlier_one(start_cluster, digests):
    cluster = start_cluster(1)
    published = write_text(Path("out.dfa.state/published"), "1000\n")  # Prevents the first download.
    assert run_nightly(cluster, "0.dfa", digests[0], "out.dfa", TZ="AAA+12") == 1
    published.unlink()
    for label, exit_code in [(1, 0), (0, 1)]:
        assert run_nightly(cluster, f"{label}.dfa", digests[label], "out.dfa", TZ="BBB-12") == exit_code


@pytest.mark.parametrize("job_pattern", ["", "{job}", "{job}-{digest}"])
def test_correction_may_change_only_the_symbol_names(cluster, job_name, digests, job_pattern):
    for name, zone in [("a", "AAA+12"), ("b", "AAA+12"), ("a", "AAA+12"), ("b", "BBB-12")]:
        path = write_text(Path("input.att"), f"0\t1\t{name}\t{name}\n1\n")
        digest = cluster.run_json("info", path)["digest"]
        job = job_pattern.format(job=job_name, digest=digest)
        assert run_nightly(cluster, path, digest, "out.att", job, TZ=zone) == 0
        assert Path("out.att").read_text() == path.read_text()


def test_tables_of_the_job_stay_beside_the_output(cluster, job_name, digests):
    tables = {"NIGHTLY_LABEL_TABLE": write_text(Path("my labels.csv"), "label,rule_id\n1,2044\n"),
              "NIGHTLY_BYTE_CLASSES": write_text(Path("my classes.csv"), "byte,symbol\n97,0\n")}
    outputs = [Path("out.dfa.labels.csv"), Path("out.dfa.classes.csv")]
    write_text(outputs[1], "of a user")
    assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", job_name) == 0
    assert outputs[1].read_text() == "of a user"
    for output in ["out.dfa", "out.dfz"]:
        assert run_nightly(cluster, "1.dfa", digests[1], output, job_name, **tables) == 0
    assert [path.read_text() for path in outputs] == [path.read_text() for path in tables.values()]
    assert cluster.run("run", "out.dfz", write_text(Path("payload"), "a")).stdout == "payload: 2044\n"
    full_digest = cluster.run_json("info", "out.dfz")["full_digest"]
    assert run_nightly(cluster, "1.dfa", full_digest, "out.dfa", job_name) == 2
    assert run_nightly(cluster, "0.dfa", digests[0], "out.dfa", job_name) == 0
    assert not any(path.exists() for path in outputs)


def test_rule_ids_of_shard_files_stay_beside_the_output(cluster, job_name, digests):
    digest = cluster.run_json("generate", "ids", "--states", 1000, "-o", "input.shard")["digest_share"]
    cluster.run("minimize", "input.shard", "-o", "local.dfa", "--output-label-table", "labels.csv")
    assert run_nightly(cluster, "input.shard", digest, "out.dfa", job_name) == 0
    assert Path("out.dfa.labels.csv").read_text() == Path("labels.csv").read_text()


def test_later_input_replaces_the_sealed_job_of_an_abandoned_run(cluster, job_name, digests):
    earlier, later = ([f"{label}.dfa", digests[label], "out.dfa", job_name] for label in range(2))
    search_path = install_proxy('[ "$1" != status ] || { touch paused; exec sleep 1000; }')
    with start_nightly(cluster, *earlier, PATH=search_path):
        wait_until(Path("paused").exists)
        assert run_nightly(cluster, *later) == 2
    assert run_nightly(cluster, "absent.dfa", *later[1:]) == 2
    assert cluster.run_json("status", job_name)["input_digest"] == digests[0]
    assert [run_nightly(cluster, *arguments) for arguments in (later, earlier)] == [0, 1]
    assert read_table(Path("out.dfa"))[0] == [(1, 0)]


def test_refused_run_keeps_its_order_but_not_its_job_name(cluster, job_name, digests):
    arguments = ["0.dfa", digests[0], "out.dfa", job_name]
    assert run_nightly(cluster, "absent.dfa", *arguments[1:]) == 2
    assert run_nightly(cluster, "absent.dfa", digests[1], "out.dfa", job_name) == 2
    assert run_nightly(cluster, *arguments) == 0
    assert run_nightly(cluster, *arguments) == 0
    assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", job_name) == 1


@pytest.mark.parametrize("first_input, first_table, exit_codes", [
    ("0.dfa", "97,", [0, 1]), ("absent.dfa", "97,0", [0, 0])])
def test_correction_of_an_invalid_table_is_a_new_run(cluster, job_name, digests, first_input, first_table,
                                                     exit_codes):
    """A run that only lacked its input keeps its position, before the other run."""
    def run_with_classes(input_path, classes):
        return run_nightly(cluster, input_path, digests[0], "out.dfa", job_name,
                           NIGHTLY_BYTE_CLASSES=write_text(Path("classes.csv"), classes))

    other_arguments = [digests[1], "out.dfa", f"{job_name}-other"]
    assert run_with_classes(first_input, first_table) == 2
    assert run_nightly(cluster, "absent.dfa", *other_arguments) == 2
    assert [run_with_classes("0.dfa", "97,0"), run_nightly(cluster, "1.dfa", *other_arguments)] == exit_codes


@pytest.mark.parametrize("first_table", [None, "97,"], ids=["missing", "truncated"])
@pytest.mark.parametrize("digest_kind", ["digest", "full_digest"])
def test_run_with_a_refused_table_replaces_no_later_result(cluster, job_name, digests, first_table,
                                                           digest_kind):
    table = write_text(Path("classes.csv"), "97,0\n")
    digest = cluster.run_json("info", "0.dfa", "--byte-classes", table)[digest_kind]
    arguments = ["0.dfa", digest, "out.dfa", job_name]
    write_text(table, first_table) if first_table else table.unlink()
    assert run_nightly(cluster, *arguments, NIGHTLY_BYTE_CLASSES=table) == 2
    assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", f"{job_name}-later") == 0
    later_result = Path("out.dfa").read_bytes()
    assert run_nightly(cluster, *arguments, NIGHTLY_BYTE_CLASSES=write_text(table, "97,0\n")) == 1
    assert Path("out.dfa").read_bytes() == later_result


def test_corrected_table_does_not_block_a_later_run_with_its_rows(cluster, job_name, digests):
    table = write_text(Path("classes.csv"), "97,0\n")
    for label, path, exit_code in [(0, "absent.csv", 2), (0, table, 0), (1, table, 0), (0, table, 0)]:
        assert run_nightly(cluster, f"{label}.dfa", digests[label], "out.dfa", job_name,
                           NIGHTLY_BYTE_CLASSES=path) == exit_code
    assert read_table(Path("out.dfa"))[0] == [(0, 0)]


def test_repetition_after_a_kill_of_the_script_alone_publishes(cluster, job_name, digests):
    arguments = ["0.dfa", digests[0], "out.dfa", job_name]
    search_path = install_proxy('[ "$1" != submit ] || { touch paused; exec sleep 1000; }')
    with start_nightly(cluster, *arguments, PATH=search_path) as killed_run:
        wait_until(Path("paused").exists)
        killed_run.kill()
        assert run_nightly(cluster, *arguments) == 0


def test_uploaded_run_ends_after_a_kill_that_follows_its_clean_up(cluster, job_name, digests):
    cluster.run("upload", job_name, "0.dfa")
    arguments = ["--uploaded", digests[0], "out.dfa", job_name]
    search_path = install_proxy(f'[ "$1" != delete ] || {{ "{BINARY}" "$@"; exit 124; }}')
    assert run_nightly(cluster, *arguments, PATH=search_path) == 124
    assert run_nightly(cluster, *arguments, NIGHTLY_JOB_ID="7") == 2
    assert run_nightly(cluster, *arguments) == 0


def test_state_of_release_0_5_0_keeps_its_meaning(cluster, job_name, digests):
    job_id = int(cluster.run("create", job_name).stdout)
    for name, text in {"count": "\n" * 3, "published": "2\n",
                       f"run-{digests[0]}-": "1 nightly-2020-01-01 0\n",
                       f"run-{digests[1]}-{job_name}": f"3 {job_name} 0\n3 {job_name} {job_id}\n"}.items():
        write_text(Path("out.dfa.state", name), text)
    assert run_nightly(cluster, "0.dfa", digests[0], "out.dfa") == 1
    assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", job_name) == 0
    assert json.loads(Path("out.dfa.json").read_text())["job_id"] == job_id


def test_shared_job_is_deleted_only_by_age(cluster, job_name, digests):
    names = [f"{job_name}-{digest}" for digest in digests]
    foreign_name = f"other-{names[0]}"
    cluster.run("submit", foreign_name, "0.dfa", "--wait")
    for label in range(2):
        assert run_nightly(cluster, f"{label}.dfa", digests[label], "out.dfa", names[label]) == 0
    assert set(names) <= set(list_job_names(cluster))
    assert run_nightly(cluster, "1.dfa", digests[1], "out.dfa", names[1], NIGHTLY_KEPT_SECONDS="0") == 0
    assert {*names, foreign_name} - set(list_job_names(cluster)) == {names[0]}


# Pauses at the half step PAUSE_STEP: before a command for an even one, and after it for an odd one.
PAUSING_PROXY = f"""step() {{
  echo "$1" >> "$STEP_FILE"
  [ "$(wc -l < "$STEP_FILE")" -eq $((PAUSE_STEP + 1)) ] || return 0
  touch "$STEP_FILE.paused"
  while [ -e "$STEP_FILE.paused" ]; do sleep 0.02; done
}}
step "$1"; "{BINARY}" "$@"; exit_code=$?; step "$1"; exit $exit_code"""


class RunModel:
    """Attempts of runs on one OUTPUT, of which one at a time is not paused. An input is a label and the only
    byte that has a symbol, or None for no byte classes. A run is an input and a JOB."""

    def __init__(self, cluster, digests, stack):
        self.cluster, self.digests, self.stack = cluster, digests, stack
        self.search_path = install_proxy(PAUSING_PROXY)
        self.counter = count(1)
        self.numbers = {}  # Of the runs that have not succeeded.
        self.paused_attempts = {}
        self.published_number, self.published_input = 0, None

    def start_attempt(self, run, pause_step):
        (label, byte), job = run
        number = next(self.counter)
        self.numbers.setdefault(run, number)
        classes = write_text(Path(f"{byte}.csv"), f"byte,symbol\n{byte},0\n") if byte else ""
        process = self.stack.enter_context(start_nightly(
            self.cluster, f"{label}.dfa", self.digests[label], "out.dfa", job.format(self.digests[label]),
            PATH=self.search_path, STEP_FILE=f"steps-{number}", PAUSE_STEP=str(pause_step),
            NIGHTLY_BYTE_CLASSES=classes))
        wait_until(lambda: process.poll() is not None or Path(f"steps-{number}.paused").exists())
        if process.returncode is None:
            self.paused_attempts[run] = process, Path(f"steps-{number}")
        self.check_attempt(run, process.returncode, Path(f"steps-{number}"))
        return process.returncode

    def end_attempt(self, run, is_killed):
        process, step_file = self.paused_attempts.pop(run)
        if is_killed:
            os.killpg(process.pid, signal.SIGKILL)
        else:
            Path(f"{step_file}.paused").unlink()
        self.check_attempt(run, process.wait(TIMEOUT_SECONDS), step_file)

    def check_attempt(self, run, exit_code, step_file):
        steps, number = step_file.read_text().split(), self.numbers[run]
        if steps.count("download") == 2 and "checked" not in steps:
            assert number >= self.published_number or run[0] == self.published_input
            self.published_number, self.published_input = max(number, self.published_number), run[0]
            with step_file.open("a") as file:
                file.write("checked\n")
        if exit_code is None and steps[-1] == "download":  # It has the lock that other downloads need.
            return self.end_attempt(run, is_killed=False)
        if self.published_input:
            label, byte = self.published_input
            classes = Path("out.dfa.classes.csv")
            assert read_table(Path("out.dfa"))[0] == [(label, 0)]
            assert classes.read_text() == f"byte,symbol\n{byte},0\n" if byte else not classes.exists()
        if exit_code == 0:
            assert steps.count("download") == 2
            del self.numbers[run]
        elif exit_code == 1:
            assert number < max(self.published_number, *self.numbers.values())
        elif exit_code == 2:
            assert run[1] == "fixed" or "{}" in run[1]  # Different inputs compete for one name.
        else:
            assert exit_code in (None, -signal.SIGKILL)


@pytest.mark.parametrize("seed", range(int(os.environ.get("DFAMIN_NIGHTLY_SEED_COUNT", 3))))
def test_killed_repeated_and_overlapping_runs_never_publish_an_older_result(start_cluster, digests, seed):
    generator = random.Random(seed)
    runs = list(product([(0, 97), (0, 98), (1, None)], generator.sample(["", "fixed", "shared-{}"], 2)))
    with ExitStack() as stack:
        model = RunModel(start_cluster(1), digests, stack)
        for _ in range(24):
            run = generator.choice(runs)
            if run in model.paused_attempts:
                model.end_attempt(run, is_killed=generator.random() < 0.6)
            else:
                model.start_attempt(run, pause_step=generator.randrange(20))
        for run in list(model.paused_attempts):
            model.end_attempt(run, is_killed=True)
        for run in sorted(model.numbers, key=model.numbers.get, reverse=True):
            is_latest = model.numbers[run] >= model.published_number
            exit_code = model.start_attempt(run, pause_step=-1)
            assert exit_code == 0 if is_latest else exit_code in (0, 1)


def test_clean_up_keeps_unfinished_jobs_and_those_of_live_runs(start_cluster, digests):
    cluster = start_cluster(1)
    uploading, alive, ended, own = (f"nightly-2020-01-{suffix}" for suffix in ["01", "02", "03-z", "03-a"])
    cluster.run("upload", uploading, "0.dfa")
    cluster.run("submit", ended, "0.dfa", "--wait")
    arguments = ["1.dfa", digests[1], "out.dfa", own]
    with start_nightly(cluster, "--uploaded", digests[0], "other.dfa", alive) as paused_run:
        wait_for_first_run("other.dfa")
        paused_run.send_signal(signal.SIGSTOP)
        cluster.run("submit", alive, "0.dfa", "--wait")
        assert run_nightly(cluster, *arguments, NIGHTLY_KEPT_JOB_COUNT="1") == 0
        assert list_job_names(cluster) == [uploading, alive, own, ended]
        paused_run.send_signal(signal.SIGCONT)
        assert paused_run.wait(TIMEOUT_SECONDS) == 0
    limits = {"NIGHTLY_KEPT_JOB_COUNT": "1", "NIGHTLY_KEPT_SECONDS": "0"}
    assert run_nightly(cluster, *arguments, **limits) == 0
    assert list_job_names(cluster) == [uploading, own]
    cluster.run("submit", uploading, "0.dfa", "--wait")  # It ends after the job of the run.
    assert run_nightly(cluster, *arguments, **limits) == 0
    assert list_job_names(cluster) == [uploading, own]


def is_job_of_paused_run_kept(cluster, directory, clean_up_prefix=()):
    path, config_path = write_table(directory / "input.dfa", [(0, 0)]), directory / "copy.toml"
    digest, name = cluster.run_json("info", path)["digest"], "nightly-2020-01-01"
    cluster.write_client_config(config_path, cluster.get_address())
    with start_nightly(cluster, "--uploaded", digest, directory / "paused.dfa", name,
                       DFAMIN_CONFIG=str(config_path)) as paused_run:
        wait_for_first_run(directory / "paused.dfa")
        paused_run.send_signal(signal.SIGSTOP)
        cluster.run("submit", name, path, "--wait")
        assert run_nightly(cluster, path, digest, directory / "out.dfa", prefix=clean_up_prefix,
                           NIGHTLY_KEPT_JOB_COUNT="1") == 0
        return name in list_job_names(cluster)


def test_clean_up_sees_a_run_with_another_copy_of_the_configuration(start_cluster, tmp_path):
    assert is_job_of_paused_run_kept(start_cluster(1), tmp_path)


def test_clean_up_keeps_the_job_of_a_run_on_another_machine(start_cluster, tmp_path):
    other_machine = ("unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc")
    assert is_job_of_paused_run_kept(start_cluster(1), tmp_path, other_machine)


def test_clean_up_keeps_the_job_of_a_run_that_has_just_failed(start_cluster, digests):
    cluster = start_cluster(1)
    name = "nightly-2020-01-01"
    Path("out.dfa.json").mkdir()  # Fails the download.
    assert run_nightly(cluster, "0.dfa", digests[0], "out.dfa", name) == 2
    assert run_nightly(cluster, "1.dfa", digests[1], "other.dfa", NIGHTLY_KEPT_JOB_COUNT="1") == 0
    assert name in list_job_names(cluster)


def test_delete_spares_a_job_with_another_id(cluster, job_name, digests):
    job_id = cluster.run_json("submit", job_name, "0.dfa")["job_id"]
    assert not cluster.run_json("delete", job_name, "--job-id", job_id // 2)["existed"]
    assert cluster.run_json("delete", job_name, "--job-id", job_id)["existed"]


def test_standard_output_is_refused_before_the_upload(cluster, job_name, digests):
    assert run_nightly(cluster, "0.dfa", digests[0], "-", job_name) == 2
    assert job_name not in list_job_names(cluster)


@pytest.mark.parametrize("failing_word",
                         ["init", "bootstrap", "min-nodes", "create", "dfamin upload", "uploaded", None])
def test_one_night_recipe_stops_at_its_first_failure(tmp_path, failing_word):
    page = (PROJECT_DIRECTORY / "docs/reference/operations.md").read_text()
    section = page.split("### A cluster for one night")[1]
    mock = ('#!/bin/sh\necho "$*" >> calls\n[ "$2" != init ] || echo host /cluster/node-0\n'
            f'case "$*" in *"{failing_word}"*) exit 1;; esac\n')
    for name in ["dfamin", "ssh", "nightly.sh"]:
        write_text(tmp_path / name, mock).chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "HOME": "/home", "digest": "0"}
    exit_code = subprocess.call(["sh", "-c", re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1]],
                                cwd=tmp_path, env=environment, timeout=TIMEOUT_SECONDS)
    assert (exit_code == 0) == ("rm -rf" in (tmp_path / "calls").read_text()) == (failing_word is None)
