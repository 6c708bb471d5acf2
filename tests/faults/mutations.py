"""Shows that the checker can fail: builds a copy of the tree without one safeguard at a time."""

import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from support.local_cluster import PROJECT_DIRECTORY

from .campaign import INPUT_DIRECTORY_NAME, Campaign


@dataclass(frozen=True)
class Edit:
    path: str
    pattern: str  # Must match at least once.
    replacement: str = ""


@dataclass(frozen=True)
class Mutation:
    edits: tuple[Edit, ...]
    schedule: str
    expected_rules: frozenset[str]  # The checker must report one of them.
    forbidden_rules: frozenset[str] = frozenset()


WRONG_MERGE = Edit("src/refine/split/splitter.h", r"hash_label\(label", r"\g<0> % 2 + 1")
WRONG_RESULT_RULES = frozenset({"download_bytes", "result_fields"})

MUTATIONS = {
    "no_fencing": Mutation(
        (Edit("src/job/records/job_table.cpp",
              r"transaction\.conditions\.push_back\((keys\.compare_unchanged|compare_mod_revision).*"),),
        "delayed_commit", frozenset({"committed_round", "end_final"})),
    "no_fsync": Mutation(
        (Edit("src/storage/pack_file.cpp", r"file\.sync_to_disk\(\);"),),
        "total_power_loss", frozenset({"completion"})),
    "no_verification": Mutation(
        (WRONG_MERGE,
         Edit("src/verify/checks/equivalence.cpp", r"check_(members|totals)\([^)]*\) \{",
              r"\g<0> return;"),
         Edit("src/verify/verify.cpp", r"check_signatures\(.*")),
        "no_faults", WRONG_RESULT_RULES),
    # The control: with verification, the same wrong merge fails the job and yields no result.
    "wrong_merge": Mutation((WRONG_MERGE,), "no_faults", frozenset({"no_failure"}), WRONG_RESULT_RULES),
    "trusted_reboot": Mutation(
        (Edit("src/etcd/supervisor/identity_marker.cpp", r"DiskState::kRebooted", "DiskState::kIntact"),
         Edit("src/node/marked_record_log.cpp", r"std::min\(state.disk, DiskState::kRebooted\)",
              "state.disk")),
        "stale_quorum", frozenset({"job_retained", "completion"})),
    "slow_rejoin": Mutation(
        (Edit("src/etcd/supervisor/etcd_supervisor.cpp", r"void EtcdSupervisor::join_cluster\(\) \{",
              r"\g<0> std::this_thread::sleep_for(35s);"),),
        "reboot_overlap", frozenset({"timeout"})),
    "slow_recovery": Mutation(
        (Edit("src/job/scheduler/scheduler.cpp", r'spdlog::warn\("event=fault_detected',
              r"std::this_thread::sleep_for(std::chrono::seconds(35)); \g<0>"),),
        "stale_committer", frozenset({"stall"})),
    "no_stall_reason": Mutation(
        (Edit("src/job/scheduler/decisions.cpp", r"stall_job\(reason,", 'stall_job("",'),),
        "stalled_job", frozenset({"stall_reason"})),
    "unrestored_records": Mutation(
        (Edit("src/refine/rounds/round_log.cpp", r"recorder\.restore_records\(", "(void)recorder, (void)("),),
        "closure1", frozenset({"no_failure", "result_fields"}), frozenset({"download_bytes"})),
}


def apply_edit(edit: Edit, text: str) -> str:
    text, match_count = re.subn(edit.pattern, edit.replacement, text)
    if match_count == 0:
        raise ValueError(f"the pattern {edit.pattern} does not match in {edit.path}; update the mutation")
    return text


def build_mutant(mutation: Mutation, tree: Path, binary: Path) -> None:
    """Leaves the sources in `tree` as they were."""
    original_texts = {edit.path: (tree / edit.path).read_text() for edit in mutation.edits}
    for edit in mutation.edits:
        (tree / edit.path).write_text(apply_edit(edit, (tree / edit.path).read_text()))
    for arguments in (["--preset", "release", "-DBUILD_TESTING=OFF"],
                      ["--build", "--preset", "release", "--target", "dfamin"]):
        subprocess.run(["cmake", *arguments], cwd=tree, check=True, stdout=sys.stderr)
    shutil.copy(tree / "build/release/dfamin", binary)
    for path, text in original_texts.items():
        (tree / path).write_text(text)


def check_mutant(name: str, binary: Path, directory: Path) -> bool:
    """Returns whether the checker caught the mutant."""
    mutation = MUTATIONS[name]
    campaign = Campaign(directory / name, binary, directory / INPUT_DIRECTORY_NAME)
    violations = campaign.run_schedule(mutation.schedule).violations
    examples = {violation.rule: violation for violation in reversed(violations)}
    rules = set(examples)
    is_caught = bool(rules & mutation.expected_rules) and not rules & mutation.forbidden_rules
    print(f"mutation {name}: {'caught' if is_caught else 'MISSED'}", *examples.values(), sep="\n  ",
          flush=True)
    return is_caught


def run_mutations(names: list[str], directory: Path, parallel_count: int) -> bool:
    """Returns whether the checker caught every mutant."""
    tree = directory / "tree"
    shutil.copytree(PROJECT_DIRECTORY, tree, ignore=shutil.ignore_patterns("build", ".*"), dirs_exist_ok=True)
    futures = []
    with ThreadPoolExecutor(parallel_count) as executor:
        for name in names:
            binary = directory / f"dfamin-{name}"
            build_mutant(MUTATIONS[name], tree, binary)
            futures.append(executor.submit(check_mutant, name, binary, directory))
    return all(future.result() for future in futures)
