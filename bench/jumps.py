#!/usr/bin/python3
"""Compares `--jumps auto` with `--jumps off` on inputs that need many rounds, and prints a table.

The times are those of `dfamin minimize`. The operations, the bytes per state and the busiest rank's share are
those that a cluster would have, as traffic-benchmark counts them. Every digest is checked.

    bench/jumps.py --states 1000000 --threads 1 8 --files rules/*.dfa
"""

import argparse
import tempfile
from collections.abc import Iterator
from pathlib import Path

from measurement import DEFAULT_BINARY, format_spread, measure_process, print_row, require_equal, run_json

MODES = ("off", "auto")
# Arguments of `dfamin generate`.
INPUTS = (
    "ids",
    "ids --numbering depth-first",
    "ids --numbering interleaved",
    "ids --numbering hashed",
    "mixed",
    "mixed --numbering breadth-first",
    "mixed --numbering hashed",
    "counter",
    "literal",
    "layered",
    "fibonacci --symbols 1 --reduction 1",
)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--files", nargs="*", type=Path, default=[], help="further automata")
    parser.add_argument("--inputs", nargs="*", default=INPUTS, help="arguments of `dfamin generate`")
    parser.add_argument("--states", type=int, default=1_000_000, help="default: %(default)s")
    parser.add_argument("--depth", type=int, default=50_000, help="default: %(default)s")
    parser.add_argument("--seed", type=int, default=1, help="default: %(default)s")
    parser.add_argument("--threads", nargs="+", type=int, default=[1], help="default: 1")
    parser.add_argument("--ranks", type=int, default=8, help="of the counts; default: %(default)s")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    return parser.parse_args()


def provide_inputs(options: argparse.Namespace, directory: Path) -> Iterator[tuple[str, Path]]:
    path = directory / "generated.dfa"
    for arguments in options.inputs:
        run_json(options.binary, "generate", *arguments.split(), "--states", options.states,
                 "--depth", options.depth, "--seed", options.seed, "-o", path)
        yield f"`{arguments}`", path
    yield from ((file.stem, file) for file in options.files)


def measure_input(options: argparse.Namespace, name: str, path: Path, output_path: Path) -> None:
    seconds: dict[tuple[str, int], list[float]] = {}
    digests = []
    for _ in range(options.repeats):
        for thread_count in options.threads:
            for mode in MODES:
                run = measure_process(options.binary, "minimize", path, "-o", output_path, "--jumps", mode,
                                      "--threads", thread_count, "--json")
                seconds.setdefault((mode, thread_count), []).append(run.seconds)
                digests.append(run.parse_report()["digest"])
    for mode in MODES:
        counts = measure_process(options.binary.with_name("traffic-benchmark"), path, "--jumps", mode,
                                 "--ranks", options.ranks).parse_report()
        for digest in digests:
            require_equal(f"a digest of {name}", digest, counts["digest"])
        print_row([name, mode, str(counts["round_count"]), str(counts["jump_count"]),
                   str(sum(counts["operation_counts"].values())),
                   f"{sum(counts['bytes_per_state'].values()):.0f}", f"{counts['imbalance']:.2f}",
                   *(format_spread(seconds[mode, thread_count]) for thread_count in options.threads)])


def main() -> None:
    options = parse_options()
    header = ["input", "`--jumps`", "rounds", "jumps", "operations", "bytes a state", "busiest rank",
              *(f"`--threads {thread_count}`, s" for thread_count in options.threads)]
    print_row(header)
    print_row(["---"] * len(header))
    with tempfile.TemporaryDirectory() as directory:
        for name, path in provide_inputs(options, Path(directory)):
            measure_input(options, name, path, Path(directory) / "output.dfa")


if __name__ == "__main__":
    main()
