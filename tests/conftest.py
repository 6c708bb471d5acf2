import os
import shutil
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from core_slots import CoreSlots
from failure_evidence import EvidenceCollector

pytest.register_assert_rewrite("support")

CORE_SLOTS = pytest.StashKey[CoreSlots]()
EVIDENCE = pytest.StashKey[EvidenceCollector]()
HAS_FAILED = pytest.StashKey[bool]()
SHARED_FIXTURES = {"dfamin", "cluster"}
PRIVATE_CLUSTER_NAMES = {"start_cluster", "start_small_cluster", "LocalCluster"}


def get_run_directory(config):
    directory = config._tmp_path_factory.getbasetemp()
    return directory.parent if hasattr(config, "workerinput") else directory


@pytest.fixture(scope="session")
def run_directory(pytestconfig):
    """The temporary directory that all processes of this run share."""
    return get_run_directory(pytestconfig)


def pytest_sessionstart(session):
    config = session.config
    # Every node that this process starts inherits the variable.
    directory = os.environ["DFAMIN_TEST_PAUSE_DIRECTORY"] = tempfile.mkdtemp(prefix="dfamin-pauses-")
    config.add_cleanup(lambda: shutil.rmtree(directory))
    if hasattr(config, "workerinput"):
        config.stash[CORE_SLOTS] = CoreSlots(int(config.workerinput["workerid"].removeprefix("gw")),
                                             get_run_directory(config))


def is_compute_bound(item):
    return item.get_closest_marker("compute_bound") is not None


def needs_low_load(item):
    return item.get_closest_marker("needs_low_load") is not None


def pytest_collection_modifyitems(items):
    """The tests that are usually long come first, so that all processes end at about the same time. Those
    with `needs_low_load` precede the tests of `MachineCluster`, which mostly wait."""
    def is_short(item):
        return (not SHARED_FIXTURES.isdisjoint(item.fixturenames)
                and PRIVATE_CLUSTER_NAMES.isdisjoint([*item.fixturenames, *vars(item.module)]))

    def get_stage(item):
        if needs_low_load(item):
            return 2
        if is_compute_bound(item):
            return 0
        if "MachineCluster" in vars(item.module):
            return 3
        return 4 if is_short(item) else 1

    items.sort(key=get_stage)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    with ExitStack() as stack:
        if core_slots := item.config.stash.get(CORE_SLOTS, None):
            stack.enter_context(core_slots.reserve_cores(is_compute_bound(item), needs_low_load(item)))
        item.stash[EVIDENCE] = EvidenceCollector()
        yield
    for path in Path(os.environ["DFAMIN_TEST_PAUSE_DIRECTORY"]).glob("*.pause*"):
        path.unlink()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """A test that lacks root or a released program is skipped, except in CI, where it fails. Only a test that
    fails keeps its files, since those of all tests take 20 GB."""
    report = (yield).get_result()
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI"):
        report.outcome = "failed"
        report.longrepr = f"CI must run every test. {report.longrepr[2]}"
    elif report.when == "teardown" and report.passed:
        if "tmp_path" in getattr(item, "funcargs", {}) and HAS_FAILED not in item.stash:
            shutil.rmtree(item.funcargs["tmp_path"], ignore_errors=True)
    elif report.failed:
        item.stash[HAS_FAILED] = True
        evidence = item.stash[EVIDENCE]
        report.sections.append(("machine", evidence.describe_machine()))
        log_ends = evidence.read_log_ends(item.config._tmp_path_factory.getbasetemp())
        report.sections += [(f"end of {path}", text) for path, text in log_ends.items()]
