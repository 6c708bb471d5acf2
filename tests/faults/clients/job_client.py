"""A user who uploads, submits, awaits and downloads one job after another, and repeats failed commands."""

import itertools
import random
import threading
from collections.abc import Sequence

from ..history import Reply
from .recording_client import RecordingClient
from .workloads import DOWNLOAD_PARTS, Workload, make_download_options

RETRY_INTERVAL_SECONDS = 0.3
ALL_WORKERS = 1000
CANCEL_PROBABILITY = 0.08
DELETE_PROBABILITY = 0.25
OTHER_INPUT_PROBABILITY = 0.25


class JobClient:
    def __init__(self, client: RecordingClient, workloads: Sequence[Workload], seed: str,
                 abort: threading.Event, max_priority: int = 0) -> None:
        """Once `abort` is set, the client repeats no command."""
        self.last_completed_job_start_time = 0.0
        self.job_start_lock = threading.Lock()  # Its holder keeps the client from starting another job.
        self._client = client
        self._workloads = workloads
        self._random = random.Random(seed)
        self._option_random = random.Random(f"{seed}/options")
        self._max_priority = max_priority
        self._abort = abort
        self._retained_jobs: list[str] = []
        self._ambiguous_job_digests: dict[str, str] = {}  # Of the jobs that were offered another input.

    def run_jobs(self, healed: threading.Event) -> None:
        """After `healed` is set, finishes the current job and downloads every retained result again."""
        try:
            for index in itertools.takewhile(lambda _: not healed.is_set(), itertools.count()):
                self._run_job(f"{self._client.name}-{index}", self._random.choice(self._workloads))
            for job in self._retained_jobs:
                self._download_result(job)
        except TimeoutError as error:
            self._client.history.record_event("timeout", condition=str(error))

    def _run_job(self, job: str, workload: Workload) -> None:
        with self.job_start_lock:
            start_time = self._client.history.get_time()
        self._client.history.record_event("job", job=job, expected=workload.expected)
        self._submit_job(job, workload)
        self._submit_other_input(job, workload)
        if self._random.random() < CANCEL_PROBABILITY:
            self._abort.wait(self._random.random())
            self._repeat_command("cancel", job)
        if self._wait_for_end(job) != "complete":
            return
        self._download_result(job)
        self.last_completed_job_start_time = start_time
        self._submit_other_input(job, workload)
        if self._random.random() < DELETE_PROBABILITY:
            self._repeat_command("delete", job)
            self._run_command("download", job, *make_download_options(), "--retry-timeout", 0)
        else:
            self._retained_jobs.append(job)

    def _submit_job(self, job: str, workload: Workload) -> None:
        parts = self._random.sample(workload.parts, len(workload.parts))
        for _ in range(self._random.randint(0, len(parts))):
            self._repeat_command("upload", job, parts.pop(), *self._choose_transfer_options())
        worker_count = self._random.choice((2, 3, ALL_WORKERS, ALL_WORKERS))
        priority = self._option_random.randint(0, self._max_priority)
        self._repeat_command("submit", job, *parts, "--workers", worker_count,
                             *(["--priority", priority] if priority else []),
                             *self._choose_transfer_options())

    def _submit_other_input(self, job: str, workload: Workload) -> None:
        if self._option_random.random() < OTHER_INPUT_PROBABILITY:
            self._ambiguous_job_digests[job] = workload.expected["fields"]["input_digest"]
            self._client.run_command("submit", job, *workload.changed_parts, "--threads", 1,
                                     "--retry-timeout", 0, recorded_command="submit_other_input")

    def _wait_for_end(self, job: str) -> str:
        while True:
            status = self._run_command("wait", job, "--timeout", 5).output
            if status and status["state"] in ("complete", "failed", "cancelled"):
                return status["state"]
            self._delay_retry(f"job {job} ends")

    def _download_result(self, job: str) -> None:
        for part in DOWNLOAD_PARTS:
            self._repeat_command("download", job, *make_download_options(*part),
                                 *self._choose_transfer_options())

    def _choose_transfer_options(self) -> list[object]:
        """A short timeout lets a fault interrupt the transfer."""
        return ["--threads", 1, "--retry-timeout", self._random.choice((1, 20))]

    def _run_command(self, command: str, job: str, *options: object) -> Reply:
        """Confirms the input's digest if the job asks for it, and has a reason to."""
        reply = self._client.run_command(command, job, *options)
        if "--expect-input-digest" not in reply.error or job not in self._ambiguous_job_digests:
            return reply
        return self._client.run_command(command, job, *options,
                                        "--expect-input-digest", self._ambiguous_job_digests[job])

    def _repeat_command(self, command: str, job: str, *options: object) -> None:
        while (reply := self._run_command(command, job, *options)).exit_code != 0:
            self._delay_retry(f"{command} {job} succeeds ({reply.error})")

    def _delay_retry(self, condition: str) -> None:
        if self._abort.wait(RETRY_INTERVAL_SECONDS):
            raise TimeoutError(condition)
