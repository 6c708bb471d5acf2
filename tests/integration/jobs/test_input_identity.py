"""A seal names its input: by the whole input, its digest, or the ID of `create`."""

import json
import secrets
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.api_requests import WHOLE_PART, post_json
from support.earlier_releases import run_old_client
from support.job_steps import create_job
from support.local_cluster import TIMEOUT_SECONDS, LocalCluster
from support.part_files import encode_table, write_parts
from support.small_automata import write_text

MAX_JOB_ID = 2**53 - 1


def generate_job_id():
    return 1 + secrets.randbelow(MAX_JOB_ID)


@pytest.fixture
def inputs(tmp_path, monkeypatch):
    """The two parts of an old input, and those of a new one. Any first part fits any second one."""
    monkeypatch.chdir(tmp_path)
    paths = write_parts(tmp_path, [encode_table([target], first_state=state)
                                   for target in range(2) for state in range(2)])
    return paths[:2], paths[2:]


def fail_replacement(cluster, job_name, inputs, failure):
    """The upload of the new first part fails, or never runs."""
    (old_first, _), (new_first, _) = inputs
    cluster.run("upload", job_name, old_first)
    if failure == "invalid file":
        Path("truncated.dfa").write_bytes(new_first.read_bytes()[:-1])
        cluster.run("upload", job_name, "truncated.dfa", exit_code=2)
    elif failure == "reused directory":
        first = write_text(Path("staging/0.part"), "")
        first.write_bytes(new_first.read_bytes())
        write_text(Path("staging/1.part"), "invalid")
        cluster.run("upload", job_name, "staging", exit_code=2)


@pytest.mark.parametrize("failure", ["invalid file", "reused directory", "absent machine"])
def test_old_and_new_parts_are_never_sealed_together(cluster, job_name, inputs, failure):
    new_parts = inputs[1]
    fail_replacement(cluster, job_name, inputs, failure)
    cluster.run("submit", job_name, new_parts[1], exit_code=2)
    cluster.run("upload", job_name, new_parts[1])
    job_id = cluster.run_json("status", job_name)["job_id"]
    for arguments in ([], [new_parts[1]], ["--job-id", job_id]):
        message = cluster.run("submit", job_name, *arguments, exit_code=2).stderr
        assert "--expect-input-digest" in message and "dfamin create" in message and "--job-id" in message
        assert "parts of another input" in cluster.run_json("status", job_name)["reason"]
    for target in ("submit", f"submit?job_id={job_id}", f"submit?job_id={job_id}&allow_unconfirmed_upload=1"):
        post_json(cluster, job_name, target, None, status=400)
    cluster.run("submit", job_name, *cluster.make_digest_option(*new_parts), exit_code=2)
    cluster.run("submit", job_name, *new_parts, exit_code=2)
    assert cluster.run_json("status", job_name)["state"] == "uploading"

    id_option = create_job(cluster, job_name)
    cluster.run("upload", job_name, new_parts[1], *id_option)
    assert "states 0 to 0 are missing" in cluster.run("submit", job_name, *id_option, exit_code=2).stderr
    status = cluster.run_json("submit", job_name, new_parts[0], *id_option, "--wait")
    assert status["input_digest"] == cluster.run_json("info", *new_parts)["digest"]


def test_sealed_job_does_not_stand_for_an_input_that_never_arrived(cluster, job_name, inputs):
    old_parts, new_parts = inputs
    status = cluster.run_json("submit", job_name, *old_parts, "--wait")
    assert "is sealed" in cluster.run("create", job_name, exit_code=2).stderr
    new_digest = cluster.make_digest_option(*new_parts)
    for arguments in ([], [old_parts[0]], ["--job-id", status["job_id"]], new_digest):
        cluster.run("submit", job_name, *arguments, exit_code=2)
    cluster.run("create", job_name, "--job-id", status["job_id"], exit_code=2)
    assert cluster.run_json("submit", job_name, *old_parts)["digest"] == status["digest"]


def test_created_job_refuses_uploads_without_its_id(cluster, job_name, inputs):
    old_parts, new_parts = inputs
    replaced_option = create_job(cluster, job_name)
    cluster.run("upload", job_name, old_parts[0], *replaced_option)
    id_option = create_job(cluster, job_name)
    for _ in ("uploading", "sealed"):
        assert "--job-id" in cluster.run("upload", job_name, old_parts[0], exit_code=2).stderr
        cluster.run("submit", job_name, *old_parts, exit_code=2)
        cluster.run("upload", job_name, old_parts[0], *replaced_option, exit_code=2)
        post_json(cluster, job_name, "checks", {"parts": []}, status=400)
        post_json(cluster, job_name, "uploads?checked=1", WHOLE_PART, status=400)
        post_json(cluster, job_name, "parts?job_id=0", [], status=400)
        cluster.run("upload", job_name, *new_parts, *id_option)
        status = cluster.run_json("submit", job_name, *id_option, "--wait")
        assert (status["refused_input"], status["requires_job_id"]) == (None, True)
    cluster.run("submit", job_name, *cluster.make_digest_option(*new_parts))


def test_commands_refuse_a_later_job_of_the_same_name(cluster, job_name, inputs):
    old_parts, new_parts = inputs
    commands = [["upload", job_name, *old_parts], ["submit", job_name], ["wait", job_name],
                ["download", job_name, "-o", "out.dfa"], ["create", job_name]]
    id_option = create_job(cluster, job_name)
    for command in commands:
        cluster.run(*command, *id_option)
    Path("out.dfa").unlink()
    cluster.run("delete", job_name)
    for later_command in (["jobs"], ["submit", job_name, *new_parts, "--wait"]):
        cluster.run(*later_command)
        for command in commands:
            cluster.run(*command, *id_option, exit_code=2)
    status = cluster.run_json("status", job_name)
    assert (status["refused_input"], status["reason"]) == (None, None) and not Path("out.dfa").exists()


def test_job_id_does_not_override_a_refused_input(cluster, job_name, inputs):
    old_parts, new_parts = inputs
    id_option = create_job(cluster, job_name)
    cluster.run("upload", job_name, old_parts[0], *id_option)
    cluster.run("upload", job_name, new_parts[0], *id_option, exit_code=2)
    cluster.run("upload", job_name, new_parts[1], *id_option)
    assert "refused a different input" in cluster.run("submit", job_name, *id_option, exit_code=2).stderr


def test_create_with_an_id_replaces_a_job_only_once(cluster, job_name, inputs):
    job_id = generate_job_id()
    expected = {"name": job_name, "job_id": job_id}
    first, second = inputs[0]
    for command in (["upload", job_name, first], ["submit", job_name, second], ["wait", job_name]):
        assert cluster.run_json("create", job_name, "--job-id", job_id) == expected
        cluster.run(*command, "--job-id", job_id)
    assert job_name in cluster.run("create", f"{job_name}-other", "--job-id", job_id, exit_code=2).stderr


def test_create_replaces_a_job_that_was_cancelled_before_its_seal(cluster, job_name, inputs):
    cluster.run("upload", job_name, inputs[0][0])
    cluster.run("cancel", job_name)
    cluster.run("submit", job_name, *inputs[1], *create_job(cluster, job_name), "--wait")


def test_delayed_requests_do_not_affect_the_job_of_a_later_create(cluster, job_name, inputs):
    replaced_id = create_job(cluster, job_name)[1]
    id_option = create_job(cluster, job_name)
    cluster.run("upload", job_name, *inputs[1], *id_option)
    before = cluster.run_json("status", job_name)

    post_json(cluster, job_name, f"create?job_id={replaced_id}", None, status=404)
    for observed_id in (0, replaced_id):  # Of commands that gave up before their request arrived.
        target = f"create?job_id={generate_job_id()}&replaced_job_id={observed_id}"
        post_json(cluster, job_name, target, None, status=409)
    for target, body in [("checks", {"parts": [WHOLE_PART]}), ("uploads", WHOLE_PART), ("parts", []),
                         ("submit", None)]:
        post_json(cluster, job_name, f"{target}?job_id={replaced_id}&checked=1", body, status=404)
    for job_id in (0, replaced_id):
        post_json(cluster, job_name, f"refusals?job_id={job_id}&submission=1",
                  {"is_different_input": True, "reason": "delayed"})

    assert cluster.run_json("status", job_name)["revision"] == before["revision"]
    cluster.run("submit", job_name, *id_option)


def test_upload_that_a_create_overtakes_adds_no_part(cluster, job_name, inputs):
    old_parts, new_parts = inputs
    for has_id in (False, True):
        old_option = create_job(cluster, job_name) if has_id else []
        with cluster.start_process("upload", job_name, "-", *old_option, stdin=subprocess.PIPE) as upload:
            id_option = create_job(cluster, job_name)
            upload.stdin.buffer.write(old_parts[0].read_bytes())
            upload.stdin.close()
            assert upload.wait(TIMEOUT_SECONDS) == 2
        cluster.run("submit", job_name, new_parts[1], *id_option, exit_code=2)


@pytest.mark.parametrize("trial", range(5))
def test_racing_runs_never_seal_the_parts_of_another(cluster, job_name, inputs, trial):
    def run_sequence(parts):
        """Returns the output of `submit`, which is empty if another run has replaced or sealed the job."""
        id_option = ["--job-id", generate_job_id()]
        for command in (["create"], ["upload", parts[0]], ["upload", parts[1]], ["submit", "--json"]):
            process = cluster.run(command[0], job_name, *command[1:], *id_option, exit_code=None)
            assert process.returncode in (0, 2), process.stderr
        return process.stdout

    with ThreadPoolExecutor(4) as pool:
        outputs = list(pool.map(run_sequence, inputs * 2))
    [(parts, output)] = [(parts, output) for parts, output in zip(inputs * 2, outputs) if output]
    assert json.loads(output)["input_digest"] == cluster.run_json("info", *parts)["digest"]


@pytest.mark.parametrize("first_command", ["upload", "submit"])
@pytest.mark.parametrize("own_name", ["a", None])
def test_digest_requires_the_symbol_table_of_the_job(cluster, job_name, inputs, first_command, own_name):
    options = {name: ["--symbol-table", write_text(Path(f"{name}.table"), f"{name} 1\n")] for name in "ab"}
    options[None] = []
    digest_option = cluster.make_digest_option(*inputs[0])
    cluster.run(first_command, job_name, *inputs[0], *options[own_name])
    for name in options.keys() - {own_name}:
        assert "symbol names" in cluster.run("submit", job_name, *digest_option, *options[name],
                                             exit_code=2).stderr
    cluster.run("submit", job_name, *digest_option, *options[own_name])


def test_whole_input_does_not_inherit_the_names_of_a_stale_part(cluster, job_name, inputs):
    cluster.run("upload", job_name, inputs[0][0], "--symbol-table", write_text(Path("a.table"), "a 1\n"))
    assert "symbol names" in cluster.run("submit", job_name, *inputs[0], exit_code=2).stderr


def test_job_id_covers_the_symbol_names(cluster, job_name, inputs):
    id_option = create_job(cluster, job_name)
    path = write_text(Path("input.att"), "0 1 a\n1\n")
    cluster.run("upload", job_name, path, *id_option)
    cluster.run("submit", job_name, *cluster.make_digest_option(path), exit_code=2)
    cluster.run("submit", job_name, *id_option, "--symbol-table", write_text(Path("b.table"), "b 1\n"),
                exit_code=2)
    cluster.run("submit", job_name, *id_option, *cluster.make_digest_option(path))


@pytest.mark.parametrize("dialect", ["foma", "hfst"])
def test_saved_table_matches_names_that_look_like_escapes(cluster, job_name, inputs, dialect):
    arguments = [write_text(Path("input.att"), "0\t1\t@_SPACE_@\t@_SPACE_@\n1\n"), "--att-dialect", dialect]
    cluster.run("upload", job_name, *arguments)
    cluster.run("submit", job_name, *cluster.make_digest_option(*arguments), *arguments[1:],
                "--symbol-table", f"{job_name}.syms")


@pytest.mark.parametrize("job_id", ["0", "", "-1", "x", str(MAX_JOB_ID + 1)])
def test_invalid_job_id_never_means_any_job(cluster, job_name, inputs, job_id):
    for command in (["create"], ["upload", inputs[0][0]], ["submit"], ["wait"], ["download", "-o", "out.dfa"],
                    ["delete"]):
        assert "--job-id" in cluster.run(command[0], job_name, *command[1:], f"--job-id={job_id}",
                                         exit_code=2).stderr
    post_json(cluster, job_name, f"create?job_id={job_id}", None, status=400)


def test_old_client_submits_a_whole_input_or_a_digest(cluster, job_name, inputs):
    path = write_text(Path("input.att"), "0\t1\ta\ta\n1\n")
    for _ in range(2):
        run_old_client(cluster, "submit", job_name, path, "--wait")
    run_old_client(cluster, "download", job_name, "-o", "output.att")
    assert Path("output.att").read_text() == path.read_text()
    run_old_client(cluster, "submit", job_name, exit_code=2)

    for part in inputs[0]:
        run_old_client(cluster, "upload", f"{job_name}-parts", part)
    run_old_client(cluster, "submit", f"{job_name}-parts", *cluster.make_digest_option(*inputs[0]))


def test_earlier_whole_upload_of_an_old_client_identifies_no_input(cluster, job_name, inputs):
    run_old_client(cluster, "upload", job_name, *inputs[0])
    run_old_client(cluster, "submit", job_name, exit_code=2)
    assert cluster.run_json("status", job_name)["state"] == "uploading"


def test_old_client_cannot_mix_inputs(cluster, job_name, inputs):
    old_parts, new_parts = inputs
    run_old_client(cluster, "upload", job_name, old_parts[0])
    for arguments in ([new_parts[1]], []):
        process = run_old_client(cluster, "submit", job_name, *arguments, exit_code=2)
        assert "--expect-input-digest" in process.stderr
    id_option = create_job(cluster, job_name)
    cluster.run("upload", job_name, new_parts[1], *id_option)
    run_old_client(cluster, "upload", job_name, old_parts[0], exit_code=2)
    cluster.run("upload", job_name, new_parts[0], *id_option)
    run_old_client(cluster, "submit", job_name, exit_code=2)
    assert cluster.run_json("status", job_name)["state"] == "uploading"


def test_upload_of_release_0_3_0_is_refused_and_changes_nothing(cluster, job_name, inputs):
    def upload_with_old_client(path):
        process = run_old_client(cluster, "upload", job_name, path, exit_code=2, release="0.3.0")
        assert "install dfamin" in process.stderr

    path = write_text(Path("input.att"), "0 1 a\n1 2 b\n2\n")
    upload_with_old_client(path)
    cluster.run("status", job_name, exit_code=2)
    cluster.run("submit", job_name, path, "--wait")
    upload_with_old_client(path)
    upload_with_old_client(write_text(Path("old.att"), "0 1 b\n1 2 a\n2\n"))
    cluster.run("wait", job_name)


@pytest.mark.parametrize("rebuilds_etcd", [False, True])
def test_mixed_jobs_of_release_0_4_0_give_no_result(inputs, tmp_path, rebuilds_etcd):
    old_parts, new_parts = inputs
    mixed_parts = [old_parts[0], new_parts[1]]
    cluster = LocalCluster(tmp_path / "cluster", 1)
    try:
        run_old_client(cluster, "cluster", "up", "--nodes", 1, "--directory", cluster.directory)
        for name in ("uploading", "sealed"):
            run_old_client(cluster, "upload", name, old_parts[0])
            run_old_client(cluster, "upload", name, new_parts[0], "absent.dfa", exit_code=2)
            run_old_client(cluster, "upload", name, new_parts[1])
        post_json(cluster, "sealed", "submit?allow_unconfirmed_upload=1", None)
        # Clients may be upgraded before the nodes.
        cluster.run("submit", "whole", *new_parts, "--wait")
        cluster.run("submit", "whole", exit_code=2)
        run_old_client(cluster, "cluster", "down", "--directory", cluster.directory)

        cluster.start_nodes()
        cluster.run("submit", "uploading", exit_code=2)
        if rebuilds_etcd:
            cluster.run("cluster", "recover", "--directory", cluster.directory)
        for command in (["wait"], ["download", "-o", "out.dfa"]):
            assert "release 0.4.0" in cluster.run(*command, "sealed", exit_code=2).stderr
        for name in ("uploading", "sealed"):
            cluster.run("submit", name, *cluster.make_digest_option(*new_parts), exit_code=2)
            cluster.run("submit", name, *cluster.make_digest_option(*mixed_parts))
        if rebuilds_etcd:
            cluster.run("cluster", "recover", "--directory", cluster.directory)
        for name in ("uploading", "sealed"):
            cluster.run("wait", name)
    finally:
        cluster.stop_nodes()
