"""Crashes, power loss, pauses and slowness. A fault lasts as long as its context."""

import itertools
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from .machine import Machine
from .network import match_packets
from .testbed import Testbed

SignalSender = Callable[[Machine, int], None]
KILL_INTERVAL_SECONDS = 3
MAX_DRAIN_SECONDS = 20


@contextmanager
def repeat_fault(make_fault: Callable[[], AbstractContextManager[None]], faulty_seconds: float,
                 healthy_seconds: float) -> Iterator[None]:
    stop = threading.Event()

    def toggle_fault() -> None:
        while not stop.is_set():
            with make_fault():
                stop.wait(faulty_seconds)
            stop.wait(healthy_seconds)

    thread = threading.Thread(target=toggle_fault, daemon=True)
    thread.start()
    yield
    stop.set()
    thread.join()


@contextmanager
def kill_nodes(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    machines = [testbed.machines[node_id] for node_id in node_ids]
    for machine in machines:  # Makes the crashes simultaneous.
        machine.signal_all_processes(signal.SIGSTOP)
    for machine in machines:
        machine.kill_node()
    yield
    for machine in machines:
        machine.start_node()


@contextmanager
def drain_nodes(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    machines = [testbed.machines[node_id] for node_id in node_ids]
    deadline = time.monotonic() + MAX_DRAIN_SECONDS
    for machine in machines:
        machine.signal_node(signal.SIGTERM)
    for machine in machines:
        machine.await_drain(deadline - time.monotonic())
    yield
    for machine in machines:
        machine.start_node()


def kill_nodes_in_turn(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """Each node restarts at once."""
    node_cycle = itertools.cycle(node_ids)
    return repeat_fault(lambda: kill_nodes(testbed, [next(node_cycle)]), 0, KILL_INTERVAL_SECONDS)


@contextmanager
def kill_etcd(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    for node_id in node_ids:
        testbed.machines[node_id].signal_etcd(signal.SIGKILL)
    yield


@contextmanager
def cut_power(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """Peers get no connection reset, unsynced writes are lost, and the boot ID changes."""
    machines = [testbed.machines[node_id] for node_id in node_ids]
    for machine in machines:
        machine.signal_all_processes(signal.SIGSTOP)
    with testbed.network.drop_packets(match_packets(node_ids)):
        for machine in machines:
            machine.kill_node()
            machine.disk.drop_unsynced_writes()
            machine.change_boot_id()
        yield
    for machine in machines:
        machine.start_node()


@contextmanager
def pause_processes(testbed: Testbed, node_ids: list[int],
                    send_signal: SignalSender = Machine.signal_all_processes) -> Iterator[None]:
    for node_id in node_ids:
        send_signal(testbed.machines[node_id], signal.SIGSTOP)
    yield
    for node_id in node_ids:
        send_signal(testbed.machines[node_id], signal.SIGCONT)


@contextmanager
def block_logs(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    for node_id in node_ids:
        testbed.machines[node_id].block_log()
    yield
    for node_id in node_ids:
        testbed.machines[node_id].unblock_log()


def throttle_nodes(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """The machines run for a tenth of the time."""
    return repeat_fault(lambda: pause_processes(testbed, node_ids), faulty_seconds=0.09, healthy_seconds=0.01)
