"""Runs job clients and observers concurrently."""

import secrets
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

from ..history import HistoryWriter
from .job_client import DEFAULT_WORKER_COUNTS, JobClient
from .observer import observe_cluster
from .recording_client import RecordingClient
from .workloads import Workload

OBSERVER_COUNT = 3
LIVENESS_TIMEOUT_SECONDS = 180


@contextmanager
def run_clients(config_file: Path, history: HistoryWriter, workloads: Sequence[Workload], seed: int,
                client_count: int = 2, timeout: float = LIVENESS_TIMEOUT_SECONDS,
                observer_config_file: Path | None = None,
                max_priority: int = 0,
                worker_counts: Sequence[int] = DEFAULT_WORKER_COUNTS,
                submit_options: Sequence[str] = (),
                prepare_job: Callable[[str], None] | None = None) -> Iterator[list[JobClient]]:
    """Leaving the context declares the faults healed, and gives the clients `timeout` seconds to finish."""
    healed = threading.Event()
    stop = threading.Event()
    run_id = secrets.token_hex(2)  # Keeps the job names of several runs on one cluster distinct.
    clients = [JobClient(RecordingClient(f"{run_id}-client{index}", config_file, history), workloads,
                         f"{seed}/client{index}", stop, max_priority, worker_counts, submit_options,
                         prepare_job)
               for index in range(client_count)]
    with ThreadPoolExecutor(client_count + OBSERVER_COUNT) as executor:
        client_futures = [executor.submit(client.run_jobs, healed) for client in clients]
        observer_futures = [executor.submit(observe_cluster, observer_config_file or config_file, history,
                                            f"{seed}/{index}", stop) for index in range(OBSERVER_COUNT)]
        try:
            yield clients
            history.record_event("healed")
            healed.set()
            wait(client_futures, timeout)
        finally:
            healed.set()
            stop.set()
    for future in client_futures + observer_futures:
        future.result()
