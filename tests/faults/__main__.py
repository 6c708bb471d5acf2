"""The fault harness. Run it from the project directory; DFAMIN_BINARY selects the binary."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

from .campaign import Campaign
from .checker import check_history
from .checker.coverage import count_coverage, format_coverage
from .clients.client_group import LIVENESS_TIMEOUT_SECONDS, run_clients
from .clients.workloads import DEFAULT_WORKLOADS, prepare_workloads
from .history import PROGRESS_EVENT_TYPES, HistoryWriter, read_history
from .injector.schedule_names import GENERATORS_BY_PREFIX, NAMED_SCHEDULES, split_schedule_name
from .mutations import MUTATIONS, run_mutations


def run_record_command(arguments: argparse.Namespace) -> bool:
    with tempfile.TemporaryDirectory() as temporary_directory:
        input_directory = (arguments.inputs or Path(temporary_directory)).resolve()
        workloads = prepare_workloads(input_directory, arguments.job or DEFAULT_WORKLOADS)
        print("The inputs are ready, and the clients start.", flush=True)
        with run_clients(arguments.config, HistoryWriter(arguments.history), workloads, arguments.seed,
                         arguments.clients, arguments.timeout, max_priority=arguments.max_priority):
            time.sleep(arguments.duration)
    return run_check_command(arguments)


def run_check_command(arguments: argparse.Namespace) -> bool:
    history = read_history(arguments.history)
    for start_time, end_time in getattr(arguments, "progress", None) or []:
        history.events += [{"type": event_type, "start_time": start_time, "time": end_time}
                           for event_type in PROGRESS_EVENT_TYPES]
    violations = check_history(history)
    print(*violations, format_coverage(count_coverage(history)), f"{len(violations)} violations", sep="\n")
    return not violations


def run_mutate_command(arguments: argparse.Namespace) -> bool:
    return run_mutations(arguments.only or list(MUTATIONS), arguments.output.resolve(), arguments.parallel)


def run_campaign_command(arguments: argparse.Namespace) -> bool:
    names = [name for group in arguments.schedules for name in group]
    campaign = Campaign(arguments.output, input_directory=arguments.inputs)
    return campaign.run_schedules(names, arguments.parallel) == 0


def parse_schedule_names(text: str) -> list[str]:
    if text in NAMED_SCHEDULES:
        return [text]
    first_name, _, last_seed = text.partition("-")
    prefix, first_seed = split_schedule_name(first_name)
    return [f"{prefix}{seed}" for seed in range(first_seed, int(last_seed or first_seed) + 1)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.faults", description=__doc__)
    commands = parser.add_subparsers(required=True)

    record = commands.add_parser("record", help="run clients against any cluster, and check their history")
    record.set_defaults(run_command=run_record_command)
    record.add_argument("--config", type=Path, required=True, help="the cluster's client.toml")
    record.add_argument("--history", type=Path, required=True, help="the file to write")
    record.add_argument("--duration", type=float, default=60, help="seconds during which new jobs start")
    record.add_argument("--timeout", type=float, default=LIVENESS_TIMEOUT_SECONDS,
                        help="further seconds in which all jobs must complete")
    record.add_argument("--job", action="append", help="arguments of `dfamin generate`; may be repeated")
    record.add_argument("--inputs", type=Path, help="caches inputs and expected results, for one build")
    record.add_argument("--clients", type=int, default=3, help="the number of concurrent jobs")
    record.add_argument("--max-priority", type=int, default=0, help="jobs get random priorities up to this")
    record.add_argument("--seed", type=int, default=1)

    check = commands.add_parser("check", help="check a recorded history")
    check.set_defaults(run_command=run_check_command)
    check.add_argument("history", type=Path)
    check.add_argument("--progress", type=float, nargs=2, action="append", metavar=("START", "END"),
                       help="Unix times between which jobs must keep advancing, and a new one must complete; "
                            "may be repeated")

    campaign = commands.add_parser("campaign", help="run fault schedules on this machine, as root")
    campaign.set_defaults(run_command=run_campaign_command)
    campaign.add_argument("schedules", type=parse_schedule_names, nargs="+",
                          help=f"[{'|'.join(filter(None, GENERATORS_BY_PREFIX))}]SEED[-LAST_SEED], "
                               f"or one of {', '.join(NAMED_SCHEDULES)}")
    campaign.add_argument("--output", type=Path, required=True, help="the directory for histories and logs")
    campaign.add_argument("--inputs", type=Path, help="caches inputs and expected results, for one build")
    campaign.add_argument("--parallel", type=int, default=1, help="the number of concurrent schedules")

    mutate = commands.add_parser("mutate", help="show that the checker catches removed safeguards, as root")
    mutate.set_defaults(run_command=run_mutate_command)
    mutate.add_argument("--output", type=Path, required=True, help="the directory for builds and histories")
    mutate.add_argument("--parallel", type=int, default=1, help="the number of concurrent schedules")
    mutate.add_argument("--only", choices=MUTATIONS, action="append")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.run_command(parsed_arguments) else 1)
