"""Seeded sequences of create, upload, submit and download, with right, stale and missing tables, against a
model of one job name."""

import json
import random
from dataclasses import dataclass, field, replace
from pathlib import Path

import pytest
from support.api_requests import list_first_states
from support.part_files import encode_table
from support.reference_shards import Records, encode_shard
from support.small_automata import write_text

STEP_COUNT = 45
RIGHT_ROWS, STALE_ROWS = ("first", "second"), ("first", "stale-second")
FILE_INDEXES = {"first": 0, "second": 1, "stale-second": 1}
BYTE_CLASSES = {"right": "byte,symbol\n97,0\n", "stale": "byte,symbol\n98,0\n",
                "labels": "byte,symbol\n97,0\n"}
LABEL_TABLE = "label,rule_id\n1,7\n"
OTHER_JOB_ID = 12345


@dataclass(frozen=True)
class Command:
    verb: str
    files: tuple[str, ...] = ()
    tables: str | None = None  # A key of BYTE_CLASSES.
    job_id: int | None = None
    digest_rows: tuple[str, ...] | None = None
    digest_tables: tuple[str | None] | None = None  # Makes the digest a full one.

    @property
    def is_whole(self):
        return len(self.files) == 2


@dataclass(frozen=True)
class Job:
    job_id: int = 0
    is_created: bool = False
    files: frozenset[str] = frozenset()
    tables: str | None = None
    has_tables_of_whole_input: bool = False
    is_sealed: bool = False
    has_refused_input: bool = False
    is_ambiguous: bool = False

    def has_other_rows(self, command):
        return {"second", "stale-second"} <= self.files | set(command.files)

    def has_other_tables(self, command):
        is_exact = command.is_whole and not self.is_created
        if command.tables is None:
            if command.digest_tables:  # It stands for the omitted tables. See has_digest.
                return False
            states_no_tables = command.verb == "submit"
            return bool(self.tables) and is_exact and (self.has_tables_of_whole_input or states_no_tables)
        if self.tables is None:
            return self.is_sealed or is_exact and len(self.files) == 2
        return command.tables != self.tables

    def is_confirmed(self, command, names_tables):
        """Whether `command` tells the job from the inputs that it has refused."""
        return not self.has_refused_input or (command.digest_rows or command.is_whole) and (
            not self.is_ambiguous or command.job_id or names_tables)

    def has_digest(self, command):
        return (set(command.digest_rows or self.files) == self.files
                and command.digest_tables in (None, (self.tables,)))


def apply_upload(job, command):
    """Each of these three returns the job after `command`, or None for a refusal."""
    if job.is_created and not command.job_id or job.has_other_rows(command) or job.has_other_tables(command):
        return None
    if command.tables and not job.tables:
        job = replace(job, tables=command.tables, has_tables_of_whole_input=command.is_whole)
    return replace(job, files=job.files | set(command.files))


def apply_submit(job, command):
    is_identified = job.is_created and command.job_id
    if command.files:
        job = apply_upload(job, command)
    elif is_identified and not job.is_sealed and not job.tables and command.tables != "labels":
        job = replace(job, tables=command.tables)
    if job is None or len(job.files) < 2 or not job.has_digest(command):
        return None
    may_omit_tables = command.digest_tables or is_identified and not job.is_ambiguous
    # Without inputs, each table may be omitted by itself.
    omits_label_table = not command.files and (command.tables, job.tables) == ("right", "labels")
    if command.tables != job.tables and not (may_omit_tables and (not command.tables or omits_label_table)):
        return None
    if not (is_identified or command.is_whole or command.digest_rows):
        return None
    names_tables = command.is_whole or command.tables or command.digest_tables
    return replace(job, is_sealed=True) if job.is_confirmed(command, names_tables) else None


def apply_download(job, command):
    is_confirmed = job.is_confirmed(command, names_tables=command.digest_tables)
    return job if job.is_sealed and job.has_digest(command) and is_confirmed else None


TRANSITIONS = {"upload": apply_upload, "submit": apply_submit, "download": apply_download}


class Inputs:
    """The files of the commands, in the working directory."""

    def __init__(self, dfamin, has_shards):
        self.suffix = ".shard" if has_shards else ".dfa"
        self.table_names = ["right", "stale"] + ([] if has_shards else ["labels"])
        for name, (state, target) in {"first": (0, 1), "second": (1, 0), "stale-second": (1, 1)}.items():
            if has_shards:
                content = encode_shard(Records(1, 0, 0, [(1, 7)] * state, [(state, 0, target)]), state, 2)
            else:
                content = encode_table([target], first_state=state)
                content = content[:-8] + bytes([state]) + content[-7:]  # The label.
            Path(name + self.suffix).write_bytes(content)
        for name, content in BYTE_CLASSES.items():
            write_text(Path(f"{name}.csv"), content)
        write_text(Path("rules.csv"), LABEL_TABLE)
        self.reports = {(rows, tables): dfamin.run_json("info", *self.list_files(rows, tables))
                        for rows in (RIGHT_ROWS, STALE_ROWS) for tables in (None, *self.table_names)}
        self.results = {}
        for rows in (RIGHT_ROWS, STALE_ROWS):
            dfamin.run("minimize", *self.list_files(rows), "-o", "local.dfa")
            self.results[frozenset(rows)] = Path("local.dfa").read_bytes()

    def list_files(self, files, tables=None):
        return [*(name + self.suffix for name in files),
                *(["--byte-classes", f"{tables}.csv"] * bool(tables)),
                *(["--label-table", "rules.csv"] * (tables == "labels"))]

    def list_arguments(self, command):
        arguments = self.list_files(command.files, command.tables)
        if command.job_id:
            arguments += ["--job-id", command.job_id]
        if command.digest_rows:
            report = self.reports[command.digest_rows, *(command.digest_tables or [None])]
            digest = report["full_digest" if command.digest_tables else "digest"]
            arguments += ["--expect-input-digest", digest]
        return arguments + {"submit": ["--wait"], "download": ["-o", "result.dfa"]}.get(command.verb, [])


@dataclass
class History:
    """Runs commands on the cluster and on the model."""
    cluster: object
    name: str
    inputs: Inputs
    job: Job = Job()
    accepted_commands: list[Command] = field(default_factory=list)

    def read_stored_input(self):
        target = f"/v1/jobs/{self.name}/symbols?job_id={self.job.job_id}"
        symbol_hash = json.loads(self.cluster.send_request("GET", target).body)["hash"]
        return list_first_states(self.cluster, self.name), symbol_hash[:16].ljust(16, "0")

    def run_create(self):
        process = self.cluster.run("create", self.name, exit_code=2 if self.job.is_sealed else 0)
        if not self.job.is_sealed:
            self.job, self.accepted_commands = Job(int(process.stdout), is_created=True), []

    def run_delete(self):
        self.cluster.run("delete", self.name)
        self.job, self.accepted_commands = Job(), []

    def run_command(self, command):
        """Returns whether it has succeeded."""
        print(self.job, command)
        before = self.job
        has_other_id = command.job_id not in (None, before.job_id)
        after = None if has_other_id else TRANSITIONS[command.verb](before, command)
        arguments = self.inputs.list_arguments(command)
        process = self.cluster.run(command.verb, self.name, *arguments, exit_code=None)
        is_early_download = command.verb == "download" and not before.is_sealed
        assert process.returncode in ([0] if after else [1, 2] if is_early_download else [2]), process.stderr
        self.job = after or before
        response = self.cluster.send_request("GET", f"/v1/jobs/{self.name}")
        if response.status == 404:
            assert self.job == Job()
            return False
        status = json.loads(response.body)
        self.job = replace(self.job, job_id=before.job_id or status["job_id"],
                           has_refused_input=bool(status["refused_input"]),
                           is_ambiguous=status["is_digest_ambiguous"])
        self.check_marks(before, command, is_accepted=bool(after))
        assert (status["job_id"], status["state"]) == (
            self.job.job_id, "complete" if self.job.is_sealed else "uploading")
        assert self.read_stored_input() == (sorted(FILE_INDEXES[name] for name in self.job.files),
                                            self.inputs.reports[RIGHT_ROWS, self.job.tables]["table_digest"])
        if after and command.verb == "download":
            assert Path("result.dfa").read_bytes() == self.inputs.results[after.files]
        if after:
            self.accepted_commands.append(command)
        return bool(after)

    def check_marks(self, before, command, is_accepted):
        """Only a contradiction marks a job, that of an upload always does, and marks stay."""
        has_other_rows = before.has_other_rows(command)
        has_other_tables = bool(command.files) and not has_other_rows and before.has_other_tables(command)
        unchanged = (before.has_refused_input, before.is_ambiguous)
        marked = (unchanged[0] or has_other_rows or has_other_tables, unchanged[1] or has_other_tables)
        is_compared = command.job_id == before.job_id or not command.job_id and not before.is_created
        if is_accepted or not is_compared:
            expected = [unchanged]
        else:
            expected = [marked] if command.verb == "upload" else [marked, unchanged]
        assert (self.job.has_refused_input, self.job.is_ambiguous) in expected

    def check_repetitions(self):
        """After the refusal of a different input, only commands that name the whole input must succeed."""
        for command in dict.fromkeys(self.accepted_commands):
            names_input = command.tables == self.job.tables and (
                command.is_whole or command.job_id and command.digest_rows)
            if command.verb == "upload" or not self.job.has_refused_input or names_input:
                assert self.run_command(command)

    def check_result_is_unlocked(self):
        job, rows = self.job, RIGHT_ROWS if "second" in self.job.files else STALE_ROWS
        assert self.run_command(Command("submit", (), job.tables, job.job_id, rows))
        for digest_tables in (None, (job.tables,)):
            assert self.run_command(Command("download", (), None, job.job_id, rows, digest_tables))
        if job.tables:
            self.cluster.run("download", self.name, "--byte-classes", "result.csv",
                             *self.inputs.list_arguments(self.accepted_commands[-1]))
            assert Path("result.csv").read_text() == BYTE_CLASSES[job.tables]


def draw_command(generator, job, table_names):
    """Prefers the job's own ID, rows and tables, so that about half of the commands succeed."""
    def draw_value(own, others):
        return own if generator.random() < 0.6 else generator.choice(others)

    def draw_rows():
        return draw_value(STALE_ROWS if "stale-second" in job.files else RIGHT_ROWS, [RIGHT_ROWS, STALE_ROWS])

    def draw_tables():
        return draw_value(job.tables, [None, *table_names])

    verb = generator.choice(["submit", "upload"] + (["download"] if job.is_sealed else ["upload", "submit"]))
    job_id = draw_value(job.job_id if job.is_created else None, [None, job.job_id, job.job_id, OTHER_JOB_ID])
    rows = draw_rows()
    files = generator.choice([rows[:1], rows[1:], rows] + [()] * (3 if verb == "submit" else 0))
    command = Command(verb, job_id=job_id or None)
    if verb != "download":
        command = replace(command, files=files, tables=draw_tables())
    if verb != "upload" and generator.random() < 0.7:
        command = replace(command, digest_rows=draw_rows(),
                          digest_tables=(draw_tables(),) if generator.random() < 0.4 else None)
    return command


@pytest.mark.parametrize("seed", range(8))
def test_commands_agree_with_the_model(cluster, job_name, tmp_path, monkeypatch, seed):
    monkeypatch.chdir(tmp_path)
    generator = random.Random(seed)
    history = History(cluster, job_name, Inputs(cluster, has_shards=seed % 2 == 1))
    for step in range(STEP_COUNT):
        if generator.random() < (0.03 if history.job.job_id else 0.5):
            history.run_create()
        history.run_command(draw_command(generator, history.job, history.inputs.table_names))
        if step == STEP_COUNT - 1 or history.job.is_sealed and generator.random() < 0.2:
            history.check_repetitions()
            if history.job.is_sealed:
                history.check_result_is_unlocked()
            history.run_delete()
