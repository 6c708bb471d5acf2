"""A user who uploads, submits, awaits and downloads one job after another, and repeats failed commands."""

import itertools
import random
import secrets
import threading
from collections.abc import Callable, Sequence

from ..checker.liveness import BAD_INPUT_EXIT_CODE
from ..history import Reply
from .recording_client import RecordingClient
from .workloads import DOWNLOAD_PARTS, Workload, make_download_options

RETRY_INTERVAL_SECONDS = 0.3
ALL_WORKERS = 1000
DEFAULT_WORKER_COUNTS = (2, 3, ALL_WORKERS, ALL_WORKERS)
CANCEL_PROBABILITY = 0.08
DELETE_PROBABILITY = 0.25
OTHER_INPUT_PROBABILITY = 0.25
CREATE_PROBABILITY = 0.5
STALE_UPLOAD_PROBABILITY = 0.5
UNIDENTIFIED_SUBMIT_PROBABILITY = 0.25
COMMANDS_WITH_JOB_ID = ("upload", "submit", "wait", "download")


class JobClient:
    def __init__(self, client: RecordingClient, workloads: Sequence[Workload], seed: str,
                 abort: threading.Event, max_priority: int = 0,
                 worker_counts: Sequence[int] = DEFAULT_WORKER_COUNTS,
                 submit_options: Sequence[str] = (),
                 prepare_job: Callable[[str], None] | None = None) -> None:
        """Once `abort` is set, the client repeats no command. `prepare_job` gets the name of each new job."""
        self.last_completed_job_start_time = 0.0
        self.job_start_lock = threading.Lock()  # Its holder keeps the client from starting another job.
        self._client = client
        self._workloads = workloads
        self._random = random.Random(seed)
        self._option_random = random.Random(f"{seed}/options")
        self._identity_random = random.Random(f"{seed}/identity")
        self._max_priority = max_priority
        self._worker_counts = worker_counts
        self._submit_options = submit_options
        self._prepare_job = prepare_job
        self._abort = abort
        self._retained_jobs: dict[str, Workload] = {}
        self._ambiguous_job_digests: dict[str, str] = {}  # Of the jobs that were offered another input.
        self._job_id_options: dict[str, list[object]] = {}  # Of the jobs that `create` made.

    def run_jobs(self, healed: threading.Event) -> None:
        """After `healed` is set, finishes the current job and downloads every retained result again."""
        try:
            for index in itertools.takewhile(lambda _: not healed.is_set(), itertools.count()):
                self._run_job(f"{self._client.name}-{index}", self._random.choice(self._workloads))
            for job, workload in self._retained_jobs.items():
                self._download_result(job, workload)
        except TimeoutError as error:
            self._client.history.record_event("timeout", condition=str(error))

    def _run_job(self, job: str, workload: Workload) -> None:
        with self.job_start_lock:
            start_time = self._client.history.get_time()
        self._client.history.record_event("job", job=job, expected=workload.expected)
        if self._prepare_job:
            self._prepare_job(job)
        if self._identity_random.random() < CREATE_PROBABILITY:
            self._create_job(job, workload)
        self._submit_job(job, workload)
        self._submit_other_input(job, workload)
        if self._random.random() < CANCEL_PROBABILITY:
            self._abort.wait(self._random.random())
            self._repeat_command("cancel", job)
        if self._wait_for_end(job) != "complete":
            return
        self._download_result(job, workload)
        self.last_completed_job_start_time = start_time
        self._submit_other_input(job, workload)
        if self._random.random() < DELETE_PROBABILITY:
            self._repeat_command("delete", job)
            self._run_command("download", job, *make_download_options(), "--retry-timeout", 0)
        else:
            self._retained_jobs[job] = workload

    def _create_job(self, job: str, workload: Workload) -> None:
        """A part of another input may arrive before `create`, which drops it, and after it."""
        self._upload_stale_part(job, workload)
        option: list[object] = ["--job-id", 1 + secrets.randbelow(2**53 - 1)]
        while (reply := self._client.run_command("create", job, *option)).exit_code != 0:
            if reply.exit_code == BAD_INPUT_EXIT_CODE:
                return  # The previous release has no `create`.
            self._delay_retry(f"create {job} succeeds ({reply.error})")
        self._job_id_options[job] = option
        self._upload_stale_part(job, workload)

    def _upload_stale_part(self, job: str, workload: Workload) -> None:
        is_selected = self._identity_random.random() < STALE_UPLOAD_PROBABILITY
        if is_selected and self._job_id_options:  # Otherwise `create` may be unable to drop the part.
            self._client.run_command("upload", job, workload.changed_parts[0], "--threads", 1,
                                     "--retry-timeout", 0, recorded_command="upload_stale_part")

    def _submit_job(self, job: str, workload: Workload) -> None:
        parts = self._random.sample(workload.parts, len(workload.parts))
        for _ in range(self._random.randint(0, len(parts))):
            self._repeat_command("upload", job, parts.pop(), *self._choose_transfer_options())
        worker_count = self._random.choice(self._worker_counts)
        self._client.history.record_event("workers", job=job, worker_count=worker_count)
        priority = self._option_random.randint(0, self._max_priority)
        if self._identity_random.random() < UNIDENTIFIED_SUBMIT_PROBABILITY and self._job_id_options:
            self._client.run_command("submit", job, "--retry-timeout", 0,
                                     recorded_command="submit_unidentified")
        is_identified = job in self._job_id_options or len(parts) == len(workload.parts)
        digest_option = ["--expect-input-digest", workload.expected["fields"]["input_digest"]]
        self._repeat_command("submit", job, *parts, "--workers", worker_count, *self._submit_options,
                             *([] if is_identified else digest_option),
                             *(["--priority", priority] if priority else []),
                             *self._choose_transfer_options())

    def _submit_other_input(self, job: str, workload: Workload) -> None:
        if self._option_random.random() < OTHER_INPUT_PROBABILITY:
            self._ambiguous_job_digests[job] = workload.expected["fields"]["input_digest"]
            self._client.run_command("submit", job, *workload.changed_parts, "--threads", 1,
                                     *self._job_id_options.get(job, []), "--retry-timeout", 0,
                                     recorded_command="submit_other_input")

    def _wait_for_end(self, job: str) -> str:
        while True:
            status = self._run_command("wait", job, "--timeout", 5).output
            if status and status["state"] in ("complete", "failed", "cancelled"):
                return status["state"]
            self._delay_retry(f"job {job} ends")

    def _download_result(self, job: str, workload: Workload) -> None:
        for part in DOWNLOAD_PARTS:
            self._repeat_command("download", job, *make_download_options(*part), *workload.download_options,
                                 *self._choose_transfer_options())

    def _choose_transfer_options(self) -> list[object]:
        """A short timeout lets a fault interrupt the transfer."""
        return ["--threads", 1, "--retry-timeout", self._random.choice((1, 20))]

    def _run_command(self, command: str, job: str, *options: object) -> Reply:
        """Confirms the input's digest if the job asks for it, and has a reason to."""
        if command in COMMANDS_WITH_JOB_ID:
            options = (*options, *self._job_id_options.get(job, []))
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
