"""The label table and the byte classes of a job, also between releases, and the parts of .dfz files."""

import hashlib
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from support.api_requests import list_first_states, post_json
from support.cluster_steps import erase_fragments
from support.earlier_releases import run_old_client
from support.job_steps import create_job
from support.known_issues import expect_failure, require_promise
from support.local_cluster import LocalCluster
from support.part_files import encode_part, encode_table, write_parts
from support.reference_shards import Records, encode_shard
from support.small_automata import write_table, write_text

LABELS, STALE_LABELS = ["--label-table", "labels.csv"], ["--label-table", "stale-labels.csv"]
CLASSES, STALE_CLASSES = ["--byte-classes", "classes.csv"], ["--byte-classes", "stale-classes.csv"]
WRONG_DIGEST = ["--expect-input-digest", "0" * 16]


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch):
    """With 4 symbols, all releases compute one digest."""
    monkeypatch.chdir(tmp_path)
    write_table(Path("input.dfa"), [(0, 1, 0, 0, 0), (1, 1, 1, 1, 0)])
    Path("input.shard").write_bytes(encode_shard(Records(2, 0, 1, [(1, 7)], [(0, 0, 1)])))
    for index, records in enumerate([Records(2, 0, 1, [(1, 7)]), Records(2, 0, 1, [], [(0, 0, 1)])]):
        Path(f"{index}.shard").write_bytes(encode_shard(records, index, 2))
    for name, content in {"labels.csv": "label,rule_id\n1,2044\n", "stale-labels.csv": "label,rule_id\n1,7\n",
                          "classes.csv": "byte,symbol\n97,0\n98,1\n",
                          "stale-classes.csv": "byte,symbol\n97,1\n98,0\n"}.items():
        write_text(Path(name), content)
    for name in ("abcd", "wxyz"):
        write_text(Path(f"{name}.att"), "".join(f"0 1 {symbol}\n" for symbol in name) + "1\n")
        write_text(Path(f"{name}.table"), "".join(map("{} {}\n".format, name, range(1, 5))))


def make_full_digest_option(dfamin, *arguments):
    return ["--expect-input-digest", dfamin.run_json("info", *arguments)["full_digest"]]


def download_classes(cluster, *job):
    cluster.run("download", *job, "-o", "result.dfa", "--byte-classes", "result.csv")
    return Path("result.csv").read_text()


@contextmanager
def run_old_cluster(release):
    cluster = LocalCluster(Path("cluster").absolute(), 1)
    run_old_client(cluster, "cluster", "up", "--nodes", 1, "--directory", cluster.directory, release=release)
    try:
        yield cluster
    finally:
        cluster.stop_nodes()


def upgrade_cluster(cluster, release):
    run_old_client(cluster, "cluster", "down", "--directory", cluster.directory, release=release)
    cluster.start_nodes()


def test_table_digest_has_the_documented_formula(dfamin):
    classes = struct.pack("<256I", *({97: 0, 98: 1}.get(byte, 2**32 - 1) for byte in range(256)))
    labels = struct.pack("<Q2IQI", 2, 1, 1, 1, 2044)
    for arguments, content in [(["input.shard", *CLASSES], b"\0\1" + classes),
                               (["input.dfa", *LABELS, *CLASSES], b"\1\1" + labels + classes)]:
        report = dfamin.run_json("info", *arguments)
        assert report["table_digest"] == hashlib.sha256(bytes(8) + content).hexdigest()[:16]
        assert report["full_digest"] == report["digest"] + report["table_digest"]
    dfamin.run("convert", "input.dfa", *LABELS, *CLASSES, "-o", "input.dfz")
    assert dfamin.run_json("info", "input.dfz")["full_digest"] == report["full_digest"]
    assert dfamin.run_json("info", "input.shard")["table_digest"] == "0" * 16


@pytest.mark.parametrize("inputs", [[], ["input.shard"]], ids=["uploaded", "with input"])
def test_full_digest_refuses_the_byte_classes_of_another_night(cluster, job_name, inputs):
    job = [job_name, *create_job(cluster, job_name)]
    if not inputs:
        cluster.run("upload", *job, "input.shard")
    digest = make_full_digest_option(cluster, "input.shard", *CLASSES)
    for classes in (STALE_CLASSES, []):
        assert "table_digest" in cluster.run("submit", *job, *inputs, *digest, *classes, exit_code=2).stderr
    cluster.run("submit", *job, *inputs, *digest, *CLASSES)
    stale_digest = make_full_digest_option(cluster, "input.shard", *STALE_CLASSES)
    for command in (["wait"], ["submit"], ["download", "-o", "result.dfz"]):
        assert "table_digest" in cluster.run(*command, job_name, *stale_digest, exit_code=2).stderr
        cluster.run(*command, job_name, *digest)


def test_full_digest_covers_the_symbol_names(cluster, job_name):
    cluster.run("upload", job_name, "abcd.att")
    cluster.run("submit", job_name, *make_full_digest_option(cluster, "wxyz.att"), exit_code=2)
    cluster.run("submit", job_name, *make_full_digest_option(cluster, "abcd.att"))


def test_script_that_submits_byte_classes_can_be_repeated(cluster, job_name):
    job = [job_name, *create_job(cluster, job_name)]
    for _ in range(2):
        cluster.run("create", *job)
        cluster.run("upload", *job, "input.shard")
        cluster.run("submit", *job, *CLASSES, "--wait")
        assert download_classes(cluster, *job) == Path("classes.csv").read_text()


@pytest.mark.parametrize("release", [None, "0.5.0"])
def test_refused_submit_stores_no_byte_classes(cluster, job_name, release):
    def submit_job(*options, exit_code):
        if release:
            return run_old_client(cluster, "submit", *job, *options, exit_code=exit_code, release=release)
        return cluster.run("submit", *job, *options, exit_code=exit_code)

    job = [job_name, *create_job(cluster, job_name)]
    cluster.run("upload", *job, "input.shard")
    submit_job(*STALE_CLASSES, *WRONG_DIGEST, exit_code=2)
    submit_job(*CLASSES, "--wait", exit_code=0)
    assert download_classes(cluster, *job) == Path("classes.csv").read_text()


@pytest.mark.parametrize("cause", ["digest", "coverage"])
def test_refused_submit_stores_none_of_its_inputs(cluster, job_name, cause):
    job = [job_name, *create_job(cluster, job_name)]
    if cause == "digest":
        cluster.run("upload", *job, "0.shard")
    before = list_first_states(cluster, job_name)
    cluster.run("submit", *job, "1.shard", *STALE_CLASSES, *WRONG_DIGEST * (cause == "digest"), exit_code=2)
    assert list_first_states(cluster, job_name) == before and cluster.run_json("status", job_name)["reason"]
    cluster.run("submit", *job, "0.shard", "1.shard", *CLASSES, "--wait")
    assert download_classes(cluster, *job) == Path("classes.csv").read_text()


def test_tables_of_a_refused_submit_of_release_0_5_0_must_be_named(cluster, job_name):
    job = [job_name, *create_job(cluster, job_name)]
    run_old_client(cluster, "submit", *job, "1.shard", *CLASSES, exit_code=2, release="0.5.0")
    assert "refused submit" in cluster.run("submit", *job, "0.shard", exit_code=2).stderr
    assert list_first_states(cluster, job_name) == [1]
    process = run_old_client(cluster, "submit", *job, "0.shard", exit_code=2, release="0.5.0")
    assert "refused submit" in process.stderr
    for options in (CLASSES, []):
        run_old_client(cluster, "submit", *job, *options, "--wait", release="0.5.0")


def test_tables_of_an_upload_of_release_0_5_0_need_not_be_named(cluster, job_name):
    job = [job_name, *create_job(cluster, job_name)]
    for exit_code, command in [(0, ["upload", "1.shard", *CLASSES]), (2, ["submit"]),
                               (0, ["submit", "0.shard", "--wait"])]:
        run_old_client(cluster, command[0], *job, *command[1:], exit_code=exit_code, release="0.5.0")
    assert download_classes(cluster, *job) == Path("classes.csv").read_text()


def test_cluster_of_release_0_5_0_gets_no_tables_of_a_submit_that_it_may_refuse():
    with run_old_cluster("0.5.0") as cluster:
        job = ["job", *create_job(cluster, "job")]
        stale_submit = ["submit", *job, "1.shard", *STALE_CLASSES]
        assert "finish the upgrade" in cluster.run(*stale_submit, exit_code=2).stderr
        cluster.run("upload", *job, "0.shard")
        assert "finish the upgrade" in cluster.run(*stale_submit, *WRONG_DIGEST, exit_code=2).stderr
        cluster.run("submit", *job, "1.shard", *CLASSES, "--wait")
        digest = make_full_digest_option(cluster, "0.shard", "1.shard", *CLASSES)
        cluster.run("submit", *job, "0.shard", "1.shard", *digest)
        assert download_classes(cluster, *job) == Path("classes.csv").read_text()


def test_submit_that_races_refused_uploads_succeeds_if_it_seals_the_job(cluster, job_name):
    digest = cluster.make_digest_option("0.shard", "1.shard")
    for name in (f"{job_name}-{trial}" for trial in range(12)):
        cluster.run("upload", name, "0.shard", "1.shard")
        commands = [["submit", name, *digest], *[["upload", name, "0.shard", *CLASSES]] * 3]
        with ThreadPoolExecutor(len(commands)) as pool:
            submission, *_ = pool.map(lambda command: cluster.run(*command, exit_code=None), commands)
        is_sealed = cluster.run_json("status", name)["state"] != "uploading"
        assert submission.returncode == (0 if is_sealed else 2), submission.stderr


def test_submit_that_does_not_fit_stores_no_tables(dfamin, start_small_cluster):
    dfamin.run("generate", "random", "--states", 200_000, "-o", "large.dfa")
    estimate = dfamin.run_json("estimate", "large.dfa", "--nodes", 1, "--memory-mib", 1)
    cluster = start_small_cluster(1, (estimate["memory_bytes_per_node"] >> 20) - 1)
    for classes in (STALE_CLASSES, CLASSES):
        assert "does not fit" in cluster.run("submit", "job", "large.dfa", *classes, exit_code=1).stderr
        status = cluster.run_json("status", "job")
        assert "does not fit" in status["reason"] and status["finished_state_count"] == 0


def write_labeled_parts(directory):
    """Their states have the labels 1 and 2, of which labels.csv lacks the second."""
    return write_parts(directory, [encode_part(b"DFATABLE", [state + 1, 1], first_state=state, row_count=1)
                                   for state in (0, 1)])


def test_label_table_is_checked_against_the_parts_of_other_uploads(cluster, job_name, tmp_path):
    first, second = write_labeled_parts(tmp_path)
    job = [job_name, *create_job(cluster, job_name)]
    cluster.run("upload", *job, first, *LABELS)
    for command in ("upload", "submit"):
        assert "lacks label 2 of state 1" in cluster.run(command, *job, second, exit_code=2).stderr
    assert list_first_states(cluster, job_name) == [0]


@pytest.mark.parametrize("command", ["upload", "submit"])
def test_label_table_is_checked_against_the_parts_of_earlier_uploads(cluster, job_name, tmp_path, command):
    first, second = write_labeled_parts(tmp_path)
    job = [job_name, *create_job(cluster, job_name)]
    cluster.run("upload", *job, second)
    assert "lacks label 2 of state 1" in cluster.run(command, *job, first, *LABELS, exit_code=2).stderr
    assert list_first_states(cluster, job_name) == [1]
    cluster.run("submit", *job, first, "--label-table", write_text(Path("all.csv"), "1,7\n2,8\n"), "--wait")
    cluster.run("download", job_name, "-o", "result.dfz")


def test_nodes_share_the_check_of_a_sparse_label_table(cluster, job_name, tmp_path):
    labels = [10, 20, 30, 40, 50]
    last, *parts = write_parts(tmp_path, [encode_part(b"DFATABLE", [label, 0], 6, state, row_count=1)
                                          for state, label in enumerate([0, *labels])])
    job = [job_name, *create_job(cluster, job_name)]
    for part in parts:
        cluster.run("upload", *job, part)  # Each is one segment.
    for missing_label in [*labels, None]:
        rows = "".join(f"{label},7\n" for label in labels if label != missing_label)
        process = cluster.run("submit", *job, last, "--label-table", write_text(Path("table.csv"), rows),
                              exit_code=2 if missing_label else 0)
        assert not missing_label or f"lacks label {missing_label} of" in process.stderr


def test_seal_checks_the_labels_that_no_client_has_checked(cluster, job_name, tmp_path):
    first, second = write_labeled_parts(tmp_path)
    job = [job_name, *create_job(cluster, job_name)]
    cluster.run("upload", *job, first, *LABELS)
    run_old_client(cluster, "upload", *job, second, release="0.5.0")
    assert "lacks label 2 of state 1" in cluster.run("submit", *job, exit_code=2).stderr


@pytest.mark.parametrize(("upload", "tables"), [(["input.dfa", *CLASSES], CLASSES),
                                                (["abcd.att"], ["--symbol-table", "abcd.table"])],
                         ids=["tables", "names"])
def test_repeated_upload_replaces_lost_tables(start_cluster, upload, tables):
    cluster = start_cluster(1)
    cluster.run("convert", upload[0], "-o", "rows.dfa")
    Path("rows.dfa.syms").unlink(missing_ok=True)
    job = ["job", *create_job(cluster, "job")]
    cluster.run("upload", *job, *upload)
    erase_fragments(cluster)
    cluster.run("upload", *job, "rows.dfa")
    for options in ([], tables):
        assert "names and tables is lost" in cluster.run("submit", *job, *options, exit_code=1).stderr
    cluster.run("upload", *job, *upload)
    cluster.run("submit", *job, *tables, "--wait")
    cluster.run("download", *job, *make_full_digest_option(cluster, *upload), "-o", "result.dfa")


def test_full_digest_stands_for_the_tables_that_a_whole_input_omits(cluster, job_name):
    cluster.run("submit", job_name, "input.dfa", *CLASSES, "--wait")
    cluster.run("submit", job_name, "input.dfa", *make_full_digest_option(cluster, "input.dfa", *CLASSES))
    assert download_classes(cluster, job_name) == Path("classes.csv").read_text()


def test_whole_upload_can_be_repeated_after_a_part_has_brought_tables(cluster, job_name, tmp_path):
    parts = write_parts(tmp_path, [encode_table([0], first_state=state) for state in range(2)])
    for _ in range(2):
        cluster.run("upload", job_name, *parts)
        cluster.run("upload", job_name, parts[0], *LABELS)
        cluster.run("submit", job_name, *cluster.make_digest_option(*parts), *LABELS, "--wait")


@pytest.mark.parametrize("is_created", [False, True])
def test_empty_part_brings_its_tables(cluster, job_name, tmp_path, is_created):
    empty, whole = write_parts(tmp_path, [encode_table([]), encode_table([1, 0])])
    classes, other_classes = (["--byte-classes", write_text(Path(f"{byte}.csv"), f"{byte},0\n")]
                              for byte in (97, 98))
    job = [job_name, *(create_job(cluster, job_name) if is_created else [])]
    assert cluster.run_json("upload", *job, empty, *classes)["digest_share"] == "0" * 16
    cluster.run("upload", *job, whole)
    cluster.run("submit", *job, *make_full_digest_option(cluster, whole, *classes), "--wait")
    cluster.run("submit", *job, *cluster.make_digest_option(whole), *classes * (not is_created), "--wait")
    assert download_classes(cluster, *job) == "byte,symbol\n97,0\n"
    cluster.run("upload", *job, empty, *classes)
    assert "or tables" in cluster.run("upload", *job, empty, *other_classes, exit_code=2).stderr


def test_full_digest_does_not_override_a_collision(cluster, job_name):
    job_id = cluster.run_json("submit", job_name, "input.shard", "--wait")["job_id"]
    digest = make_full_digest_option(cluster, "input.shard")
    shard_shape = {"symbol_count": 2, "shard_count": 1, "start_id": 0, "allows_missing_transitions": True}
    part_range = {"shape": {"state_count": 1, "symbol_count": 2, "start_state": 0}, "first_state": 0,
                  "row_count": 1, "shard_shape": shard_shape}
    part = {"range": part_range, "checksum": 0, "hash": [1, 2], "receipts": [], "members": [],
            "digest_share": 0, "ids": ""}
    post_json(cluster, job_name, f"parts?job_id={job_id}&digest={digest[1][:16]}", [part], status=409)
    assert cluster.run_json("status", job_name)["has_digest_collision"]
    for command in ("submit", "wait"):
        cluster.run(command, job_name, *digest, exit_code=2)
        cluster.run(command, job_name, *digest, "--job-id", job_id)


def test_job_that_release_0_5_0_has_locked_downloads():
    with run_old_cluster("0.5.0") as cluster:
        job = ["job", *create_job(cluster, "job")]
        digest = cluster.make_digest_option("input.shard")
        cluster.run("upload", *job, "input.shard")
        assert "finish the upgrade" in cluster.run("submit", *job, *CLASSES, exit_code=2).stderr
        for exit_code, command in [(0, ["submit", *CLASSES, "--wait"]), (2, ["upload", "input.shard"]),
                                   (2, ["download", *digest, "-o", "result.dfa"])]:
            run_old_client(cluster, command[0], *job, *command[1:], exit_code=exit_code, release="0.5.0")
        for index in range(2):
            cluster.run("generate", "ids", "--states", 100, "--part", f"{index}/2", "-o", f"{index}.dfz")
        assert "finish the upgrade" in cluster.run("upload", "parts", "0.dfz", exit_code=2).stderr
        cluster.run("upload", "parts", "0.dfz", "1.dfz")

        upgrade_cluster(cluster, "0.5.0")
        cluster.run("download", "job", *digest, "-o", "result.dfa", exit_code=2)
        cluster.run("upload", *job, "input.shard")
        cluster.run("submit", *job, *digest, *STALE_CLASSES, exit_code=2)
        cluster.run("submit", *job, *digest, *CLASSES, "--wait")
        assert download_classes(cluster, *job, *digest) == Path("classes.csv").read_text()


def test_job_of_release_0_3_0_neither_adopts_nor_ignores_a_table():
    with run_old_cluster("0.3.0") as cluster:
        run_old_client(cluster, "submit", "job", "input.dfa", "--wait", release="0.3.0")
        upgrade_cluster(cluster, "0.3.0")
        digest = cluster.make_digest_option("input.dfa")
        names = ["--symbol-table", "abcd.table"]
        for arguments in (["input.dfa", *LABELS], ["input.dfa", *CLASSES], [*digest, *LABELS],
                          [*digest, *CLASSES], [*digest, *names]):
            command = ["submit", "job", *arguments]
            assert "before 0.4.0" in cluster.run(*command, exit_code=2).stderr
            assert "before 0.4.0" in run_old_client(cluster, *command, exit_code=2, release="0.5.0").stderr
        cluster.run("submit", "job", "input.dfa", *names, *WRONG_DIGEST, exit_code=2)
        cluster.run("download", "job", *make_full_digest_option(cluster, "input.dfa"), "-o", "result.dfa")

        # It still takes the names of its input, and then also the original command.
        for options in (names, []):
            cluster.run("submit", "job", "input.dfa", *options)
        cluster.run("download", "job", "-o", "result.dfa")


def test_client_compares_the_tables_for_a_cluster_of_release_0_4_0():
    with run_old_cluster("0.4.0") as cluster:
        cases = [("labels", ["input.dfa", *LABELS], LABELS, [STALE_LABELS, [], [*LABELS, *CLASSES]]),
                 ("plain", ["input.dfa"], [], [CLASSES]),
                 ("names", ["abcd.att"], ["--symbol-table", "abcd.table"],
                  [["--symbol-table", "wxyz.table"], []])]
        for name, inputs, right_options, wrong_options in cases:
            cluster.run("upload", name, *inputs)
            digest = cluster.make_digest_option(inputs[0])
            for options in wrong_options:
                assert "tables" in cluster.run("submit", name, *digest, *options, exit_code=2).stderr
            cluster.run("submit", name, "--job-id", cluster.run_json("status", name)["job_id"], exit_code=2)
            assert cluster.run_json("status", name)["state"] == "uploading"
            cluster.run("submit", name, *digest, *right_options, "--wait")
            cluster.run("submit", name, *inputs)
        upgrade_cluster(cluster, "0.4.0")
        cluster.run("download", "labels", "-o", "result.dfa", "--label-table", "result.csv")
        assert Path("result.csv").read_text() == Path("labels.csv").read_text()


def write_dfz_parts(cluster, job_name, writer):
    """Writes the halves of two automata as SEED-INDEX.dfz."""
    for seed in (1, 2):
        generation = ["generate", "ids", "--states", 5000, "--seed", seed]
        if writer == "download":
            # State 0 of a ring is the start of its result, and all states remain.
            rows = [(int(state == 7), (state + 1) % 100, (state + 2 + seed) % 100) for state in range(100)]
            cluster.run("submit", f"{job_name}-{seed}", write_table(Path("ring.dfa"), rows), "--wait")
        for index in range(2):
            command = ["download", f"{job_name}-{seed}"] if writer == "download" else generation
            cluster.run(*command, "--part", f"{index}/2", "-o", f"{seed}-{index}.dfz")


@pytest.mark.parametrize("writer", ["download", "generate"])
def test_dfz_parts_of_two_automata_do_not_mix(cluster, job_name, writer):
    write_dfz_parts(cluster, job_name, writer)
    assert "different results" in cluster.run("info", "1-0.dfz", "2-1.dfz", exit_code=2).stderr

    job = [job_name, *create_job(cluster, job_name)]
    cluster.run("upload", *job, "1-0.dfz")
    cluster.run("submit", *job, exit_code=2)  # Changes the record, so the coordinator reads the parts again.
    assert "different results" in cluster.run("upload", *job, "2-1.dfz", exit_code=2).stderr
    assert list_first_states(cluster, job_name) == [0]
    cluster.run("submit", *job, "1-1.dfz", *cluster.make_digest_option("1-0.dfz", "1-1.dfz"), "--wait")


def test_dfz_part_of_release_0_5_0_must_belong_to_the_result_of_the_others(cluster, job_name):
    write_dfz_parts(cluster, job_name, "download")
    for seed, exit_code in [(2, 2), (1, 0)]:
        job = [job_name, *create_job(cluster, job_name)]
        run_old_client(cluster, "upload", *job, f"{seed}-1.dfz", release="0.5.0")
        cluster.run("submit", *job, "1-0.dfz", exit_code=exit_code)
        assert list_first_states(cluster, job_name).count(0) == (exit_code == 0)
        cluster.run("upload", *job, "1-0.dfz")
        process = run_old_client(cluster, "submit", *job, "--wait", exit_code=exit_code, release="0.5.0")
        assert ("different results" in process.stderr) == (exit_code == 2)


@expect_failure()
def test_dfz_parts_of_two_clients_of_release_0_5_0_do_not_mix(cluster, job_name):
    write_dfz_parts(cluster, job_name, "download")
    job = [job_name, *create_job(cluster, job_name)]
    commands = [["upload", *job, "1-0.dfz"], ["upload", *job, "2-1.dfz"], ["submit", *job]]
    exit_codes = [run_old_client(cluster, *command, exit_code=None, release="0.5.0").returncode
                  for command in commands]
    require_promise(2 in exit_codes, "a job of the halves of two results is accepted")


@pytest.mark.parametrize("highest_number", [126, 256])
def test_job_of_numeric_att_text_gives_no_dfz_file_without_byte_classes(cluster, job_name, highest_number):
    arcs = "".join(f"0 1 {number}\n" for number in range(1, highest_number + 1))
    write_text(Path("rules.att"), arcs + "1\n")
    cluster.run("submit", job_name, "rules.att", *LABELS, "--wait")
    assert "--byte-classes" in cluster.run("download", job_name, "-o", "result.dfz", exit_code=2).stderr
    cluster.run("download", job_name, "-o", "result.dfa", "--label-table", "result.csv")


@pytest.mark.parametrize("inputs", [["input.shard"], ["input.dfa", *LABELS]], ids=["shards", "parts"])
def test_download_warns_of_a_table_that_it_drops(cluster, job_name, inputs):
    cluster.run("submit", job_name, *inputs, *CLASSES, "--wait")
    options = {"--label-table": "a.csv", "--byte-classes": "b.csv"}
    for kept_option, path in options.items():
        message = cluster.run("download", job_name, "-o", "result.dfa", kept_option, path).stderr
        assert {option for option in options if option in message} == options.keys() - {kept_option}
    assert "lacks" not in cluster.run("download", job_name, "-o", "result.dfz").stderr
