#!/usr/bin/python3
"""Times `dfamin minimize` alternately with another minimizer, as whole processes, and prints a table.

The peer command has the placeholders {input} and {output}, which are .dfa files. The digest of its output
must equal that of dfamin's, so it must number the output states by their smallest member.

    bench/single_machine.py --peer 'other-minimizer {input} {output}' --threads 1 16 --files rules/*.dfa
"""

import argparse
import shlex
import statistics
import tempfile
from collections.abc import Sequence
from pathlib import Path

from corpus import add_corpus_options, provide_inputs
from measurement import (DEFAULT_BINARY, Measurement, format_spread, measure_process, print_header, print_row,
                         require_equal, run_json)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peer", required=True, type=shlex.split, metavar="COMMAND")
    parser.add_argument("--phases", action="store_true", help="add the phases of each median run, in ms")
    parser.add_argument("--threads", nargs="+", type=int, default=[1], help="default: 1")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--directory", type=Path, help="for temporary inputs and outputs")
    add_corpus_options(parser)
    return parser.parse_args()


def measure_input(options: argparse.Namespace, path: Path, output_path: Path) -> list[list[Measurement]]:
    """Returns the runs of the peer, and then those of each thread count."""
    commands = [[word.replace("{input}", str(path)).replace("{output}", str(output_path))
                 for word in options.peer]]
    commands += [[options.binary, "minimize", path, "-o", output_path, "--threads", thread_count, "--json"]
                 for thread_count in options.threads]
    runs: list[list[Measurement]] = [[] for _ in commands]
    digests = []
    for _ in range(options.repeats):
        for command, command_runs in zip(commands, runs):
            command_runs.append(measure_process(*command))
            digests.append(run_json(options.binary, "info", output_path)["digest"])
            output_path.unlink()
            require_equal(f"the digest of {command[0]} on {path}", digests[-1], digests[0])
    return runs


def get_median_seconds(runs: Sequence[Measurement]) -> float:
    return statistics.median(run.seconds for run in runs)


def format_runs(runs: Sequence[Measurement], transition_count: int) -> list[str]:
    peak_bytes = max(run.peak_bytes for run in runs)
    return [format_spread([run.seconds for run in runs]), f"{peak_bytes / transition_count:.1f}"]


def format_phases(runs: Sequence[Measurement]) -> str:
    median_run = sorted(runs, key=lambda run: run.seconds)[len(runs) // 2]
    phase_seconds = median_run.parse_report()["phase_seconds"]
    return ", ".join(f"{phase} {1000 * seconds:.0f}" for phase, seconds in phase_seconds.items())


def main() -> None:
    options = parse_options()
    header = ["input", "peer, s", "B/transition"]
    for thread_count in options.threads:
        header += [f"--threads {thread_count}, s", "B/transition", "speedup"]
        header += ["phases, ms"] if options.phases else []
    print_header(header)

    speedups: list[list[float]] = [[] for _ in options.threads]
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        for name, path in provide_inputs(options, Path(directory)):
            shape = run_json(options.binary, "info", path)  # This also brings the file into the page cache.
            transition_count = shape["state_count"] * shape["symbol_count"]
            peer_runs, *own_runs = measure_input(options, path, Path(directory) / "output.dfa")
            cells = [name, *format_runs(peer_runs, transition_count)]
            for runs, column in zip(own_runs, speedups):
                column.append(get_median_seconds(peer_runs) / get_median_seconds(runs))
                cells += [*format_runs(runs, transition_count), f"{column[-1]:.2f}"]
                cells += [format_phases(runs)] if options.phases else []
            print_row(cells)
    for thread_count, column in zip(options.threads, speedups):
        if column:
            print(f"--threads {thread_count}: geometric mean speedup "
                  f"{statistics.geometric_mean(column):.2f}, lowest {min(column):.2f}")


if __name__ == "__main__":
    main()
