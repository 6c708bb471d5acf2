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
from collections.abc import Iterator, Sequence
from pathlib import Path

from measurement import (DEFAULT_BINARY, FAMILIES, Measurement, format_spread, measure_process, require_equal,
                         run_json)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peer", required=True, type=shlex.split, metavar="COMMAND")
    parser.add_argument("--files", nargs="*", type=Path, default=[], help=".dfa files to minimize")
    parser.add_argument("--families", nargs="*", choices=FAMILIES, default=FAMILIES, help="default: all")
    parser.add_argument("--states", type=int, default=4_000_000, help="of each family; default: %(default)s")
    parser.add_argument("--seed", type=int, default=1, help="of each family; default: %(default)s")
    parser.add_argument("--threads", nargs="+", type=int, default=[1], help="default: 1")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--directory", type=Path, help="for temporary inputs and outputs")
    return parser.parse_args()


def provide_inputs(options: argparse.Namespace, directory: Path) -> Iterator[Path]:
    """Yields the given files, and then the families, of which only one exists at a time."""
    yield from options.files
    for family in options.families:
        path = directory / f"{family}.dfa"
        run_json(options.binary, "generate", family, "--states", options.states, "--seed", options.seed,
                 "-o", path)
        yield path
        path.unlink()


def measure_input(options: argparse.Namespace, path: Path, output_path: Path) -> list[list[Measurement]]:
    """Returns the runs of the peer, and then those of each thread count."""
    commands = [[word.replace("{input}", str(path)).replace("{output}", str(output_path))
                 for word in options.peer]]
    commands += [[options.binary, "minimize", path, "-o", output_path, "--threads", thread_count]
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


def print_row(cells: Sequence[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def main() -> None:
    options = parse_options()
    header = ["input", "peer, s", "B/transition"]
    for thread_count in options.threads:
        header += [f"--threads {thread_count}, s", "B/transition", "speedup"]
    print_row(header)
    print_row(["---"] * len(header))

    speedups: list[list[float]] = [[] for _ in options.threads]
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        for path in provide_inputs(options, Path(directory)):
            shape = run_json(options.binary, "info", path)  # This also brings the file into the page cache.
            transition_count = shape["state_count"] * shape["symbol_count"]
            peer_runs, *own_runs = measure_input(options, path, Path(directory) / "output.dfa")
            cells = [path.stem, *format_runs(peer_runs, transition_count)]
            for runs, column in zip(own_runs, speedups):
                column.append(get_median_seconds(peer_runs) / get_median_seconds(runs))
                cells += [*format_runs(runs, transition_count), f"{column[-1]:.2f}"]
            print_row(cells)
    for thread_count, column in zip(options.threads, speedups):
        if column:
            print(f"--threads {thread_count}: geometric mean speedup "
                  f"{statistics.geometric_mean(column):.2f}, lowest {min(column):.2f}")


if __name__ == "__main__":
    main()
