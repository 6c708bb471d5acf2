"""Runs one schedule against a new cluster while the clients record a history."""

import random
import time
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path

from ..checker.liveness import MAX_POSTPONEMENT_COUNT
from ..clients.client_group import LIVENESS_TIMEOUT_SECONDS, run_clients
from ..clients.job_client import JobClient
from ..clients.workloads import Workload
from ..history import PROGRESS_EVENT_TYPES, Status
from .catalog import DISK_CHANGES, FAULTS, LARGE_CLUSTER_SCOPES
from .disk_faults import back_up_disks, replace_disks
from .job_hold import JobHold
from .log_watcher import LogWatcher
from .process_faults import kill_nodes
from .rejoin_monitor import RejoinMonitor, is_stall_unavoidable
from .schedule import FaultStep, GrowthStep, HeldPreemption, Schedule, StaleQuorumStep
from .targets import select_nodes
from .testbed import Testbed, poll_until

STALE_QUORUM_SECONDS = 8  # Enough for several elections.


class ScheduleRunner:
    def __init__(self, testbed: Testbed, clients: list[JobClient], schedule: Schedule) -> None:
        self._testbed = testbed
        self._history = testbed.history
        self._clients = clients
        self._random = random.Random(schedule.seed)
        self._schedule = schedule
        self._watcher = LogWatcher(testbed.output_directory)
        self._is_repair_pending = False
        self._postponement_count = 0
        self.rejoin_monitor = RejoinMonitor(testbed)

    def run_step(self, step: FaultStep | StaleQuorumStep | GrowthStep) -> None:
        if isinstance(step, GrowthStep):
            self._outgrow_first_nodes(step)
            return
        if isinstance(step, StaleQuorumStep):
            self._start_stale_quorum(step)
            return
        fault = FAULTS[step.fault]
        if fault.needs_backup:
            self.wait_until_redundant()
            back_up_disks(self._testbed, list(self._testbed.machines))
            self._require_progress(self._history.get_time())
        awaits_redundancy = (fault.destroys_data or step.scope in LARGE_CLUSTER_SCOPES
                             or (step.requires_progress and self._is_repair_pending))
        if awaits_redundancy:
            self.wait_until_redundant()
            self._is_repair_pending = fault.destroys_data
        else:
            self._testbed.refresh_cluster_status()
        # A cluster that has reported full redundancy must tolerate the fault.
        must_progress = awaits_redundancy or self._schedule.cluster_options.no_disk_rollback
        may_postpone_progress = step.requires_progress and fault.disconnects_nodes and not must_progress
        if may_postpone_progress and self._postponement_count == MAX_POSTPONEMENT_COUNT:
            self.rejoin_monitor.wait_until_rejoined()
            may_postpone_progress = False
        self._inject_fault(step, [], may_postpone_progress)

    def run_held_step(self, hold: JobHold) -> None:
        job = hold.wait_for_held_job()

        def get_status() -> Status:
            return self._testbed.operator.run_command("status", job).output or {}

        if isinstance(step := self._schedule.held_step, HeldPreemption):
            with suppress(TimeoutError):  # The coverage shows whether there was a preemption.
                poll_until(lambda: "interrupted by job" in str(get_status()), f"job {job} is preempted",
                           step.timeout_seconds)
            hold.release_jobs()
            return
        [committer, *_] = poll_until(lambda: get_status().get("workers"), f"job {job} has workers")
        fields = {"fault": "kill", "nodes": [committer]}
        self._history.record_event("fault_start", role="committer", trigger="pause point", **fields)
        with kill_nodes(self._testbed, [committer]):
            hold.release_jobs()
        self._history.record_event("fault_end", **fields)

    def wait_until_redundant(self) -> None:
        with ExitStack() as stack:
            for client in [] if self._schedule.starts_jobs_during_repair else self._clients:
                stack.enter_context(client.job_start_lock)
            self._testbed.wait_until_redundant()

    def _inject_fault(self, step: FaultStep, faulty_nodes: list[int], may_postpone_progress: bool = False,
                      node_ids: list[int] | None = None) -> None:
        """If the progress check is postponed, the fault is repeated on the same nodes after the rejoin."""
        is_triggered = self._watcher.wait_for_trigger(step.trigger, self._schedule.trigger_timeout_seconds,
                                                      includes_backlog=bool(faulty_nodes))
        time.sleep(step.delay_seconds)
        node_ids = node_ids or self._select_nodes(step.scope, step.role, faulty_nodes)
        self._history.record_event("fault_start", fault=step.fault, nodes=node_ids, role=step.role,
                                   trigger=step.trigger if is_triggered else f"missed {step.trigger}")
        with FAULTS[step.fault].inject(self._testbed, node_ids):
            end_time = time.monotonic() + step.seconds
            if step.second_step:
                self._inject_fault(step.second_step, [] if step.scope == "all" else node_ids)
            time.sleep(step.rebuild_seconds)
            start_time = self._history.get_time()
            is_postponed = may_postpone_progress and self._is_rejoin_blocked(node_ids)
            if is_postponed:
                self._postponement_count += 1
                self._history.record_event("progress_postponed",
                                           rejoining_nodes=sorted(self.rejoin_monitor.list_rejoining_nodes()))
            elif step.requires_progress:
                self._require_progress(start_time)
            time.sleep(max(0, end_time - time.monotonic()))
        self._history.record_event("fault_end", fault=step.fault, nodes=node_ids)
        if is_postponed:
            self.rejoin_monitor.wait_until_rejoined()
            self._inject_fault(replace(step, second_step=None), faulty_nodes, node_ids=node_ids)

    def _is_rejoin_blocked(self, unreachable_nodes: list[int]) -> bool:
        """Returns True only after STALE_QUORUM_SECONDS, because a newly promoted voter can answer late."""
        with suppress(TimeoutError):
            poll_until(lambda: not is_stall_unavoidable(len(self._testbed.machines), set(unreachable_nodes),
                                                        self.rejoin_monitor.list_rejoining_nodes()),
                       "a quorum is possible", STALE_QUORUM_SECONDS)
            return False
        return True

    def _start_stale_quorum(self, step: StaleQuorumStep) -> None:
        testbed = self._testbed
        self.wait_until_redundant()
        self._is_repair_pending = True
        lagging_nodes = self._select_nodes("minority", "voter", [])
        replaced_nodes = self._select_nodes("one", "voter", lagging_nodes)
        back_up_disks(testbed, replaced_nodes)
        fields = {"fault": f"stale_quorum_{step.disk_change}", "nodes": [lagging_nodes, replaced_nodes]}
        self._history.record_event("fault_start", trigger="none", **fields)
        for node_id in lagging_nodes:
            testbed.machines[node_id].kill_node()
        self._require_progress(self._history.get_time())
        with (kill_nodes(testbed, testbed.list_other_nodes(lagging_nodes + replaced_nodes)),
              replace_disks(testbed, replaced_nodes, DISK_CHANGES[step.disk_change])):
            for node_id in lagging_nodes:
                testbed.machines[node_id].start_node()
            time.sleep(STALE_QUORUM_SECONDS)
        self._history.record_event("fault_end", **fields)

    def _outgrow_first_nodes(self, step: GrowthStep) -> None:
        testbed = self._testbed
        first_nodes = list(testbed.machines)
        back_up_disks(testbed, first_nodes)
        for _ in range(len(first_nodes) + 1):
            testbed.add_node("")
        self.wait_until_redundant()
        self._require_progress(self._history.get_time())
        self.wait_until_redundant()
        self._is_repair_pending = True
        fields = {"fault": f"growth_{step.disk_change}", "nodes": first_nodes}
        self._history.record_event("fault_start", trigger="none", **fields)
        with (kill_nodes(testbed, testbed.list_other_nodes(first_nodes)),
              replace_disks(testbed, first_nodes, DISK_CHANGES[step.disk_change])):
            time.sleep(STALE_QUORUM_SECONDS)
        self._history.record_event("fault_end", **fields)

    def _select_nodes(self, scope: str, role: str, faulty_nodes: list[int]) -> list[int]:
        candidates = self._testbed.list_other_nodes(faulty_nodes)
        self._random.shuffle(candidates)
        return select_nodes(self._testbed, candidates, scope, role, self._watcher.committer,
                            self._watcher.rebuilder)

    def _require_progress(self, start_time: float) -> None:
        timeout = start_time + LIVENESS_TIMEOUT_SECONDS - self._history.get_time()
        with suppress(TimeoutError):  # The checker decides from the history whether there was progress.
            poll_until(lambda: any(client.last_completed_job_start_time > start_time
                                   for client in self._clients), "a new job completes", timeout)
        for event_type in PROGRESS_EVENT_TYPES:
            self._history.record_event(event_type, start_time=start_time)


def run_schedule(schedule: Schedule, workloads: list[Workload], output_directory: Path) -> None:
    """Must run in the sandbox, once per process."""
    hold = JobHold(schedule.held_step, output_directory / "pauses")
    testbed = Testbed(schedule.node_count, output_directory, schedule.cluster_options)
    if schedule.waits_for_cluster:
        testbed.wait_until_redundant()
    config_file = testbed.config_file if schedule.clients_use_voters else testbed.non_voter_config_file
    with run_clients(config_file, testbed.history, workloads, schedule.seed, schedule.client_count,
                     observer_config_file=testbed.config_file, max_priority=schedule.max_priority,
                     worker_counts=schedule.worker_counts, submit_options=schedule.submit_options,
                     prepare_job=hold.add_job) as clients:
        runner = ScheduleRunner(testbed, clients, schedule)
        try:
            poll_until(testbed.refresh_cluster_status, "the cluster has a coordinator")
            if schedule.held_step:
                runner.run_held_step(hold)
            for step in schedule.steps:
                runner.run_step(step)
            runner.rejoin_monitor.wait_until_rejoined()
            runner.wait_until_redundant()
        except TimeoutError as error:
            testbed.history.record_event("timeout", condition=str(error))
        finally:
            hold.release_jobs()
            runner.rejoin_monitor.stop_polling()
    for machine in testbed.machines.values():
        machine.kill_node()
