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

from measurement import (DEFAULT_BINARY, FAMILIES, Measurement, format_spread, measure_process, print_row,
                         require_equal, run_json)


# Small, highly redundant and not breadth-first inputs, as arguments of `dfamin generate`.
VARIED_INPUTS = (
    "ids --states 100000",
    "ids --states 300000 --numbering hashed",
    "ids --states 1000000 --numbering depth-first",
    "ids --states 1000000 --numbering interleaved --reduction 4",
    "ids --states 2000000 --reduction 100",
    "mixed --states 100000 --depth 5000 --numbering breadth-first",
    "mixed --states 1000000 --depth 50000",
    "mixed --states 1000000 --depth 1000 --numbering hashed --reduction 10",
    "sink --states 200000",
    "random --states 500000 --reduction 1000",
    "counter --states 500000 --reduction 20",
    "literal --states 300000",
    "layered --states 300000 --reduction 3",
    "fibonacci --states 3500000 --symbols 1 --reduction 1",
)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peer", required=True, type=shlex.split, metavar="COMMAND")
    parser.add_argument("--files", nargs="*", type=Path, default=[], help=".dfa files to minimize")
    parser.add_argument("--families", nargs="*", choices=FAMILIES, default=FAMILIES, help="default: all")
    parser.add_argument("--states", type=int, default=4_000_000, help="of each family; default: %(default)s")
    parser.add_argument("--varied", action="store_true",
                        help="add small, highly redundant and not breadth-first inputs")
    parser.add_argument("--seed", type=int, default=1, help="of each generated input; default: %(default)s")
    parser.add_argument("--phases", action="store_true", help="add the phases of each median run, in ms")
    parser.add_argument("--threads", nargs="+", type=int, default=[1], help="default: 1")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--directory", type=Path, help="for temporary inputs and outputs")
    return parser.parse_args()


def provide_inputs(options: argparse.Namespace, directory: Path) -> Iterator[tuple[str, Path]]:
    """Yields the name and path of the given files, and then of the generated ones, one at a time."""
    yield from ((path.stem, path) for path in options.files)
    inputs = [f"{family} --states {options.states}" for family in options.families]
    path = directory / "input.dfa"
    for arguments in [*inputs, *(VARIED_INPUTS if options.varied else [])]:
        run_json(options.binary, "generate", *arguments.split(), "--seed", options.seed, "-o", path)
        yield f"`{arguments}`", path
        path.unlink()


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
    print_row(header)
    print_row(["---"] * len(header))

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
