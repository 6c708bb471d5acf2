"""The inputs on which a change of speed is judged: generated and real automata, in several numberings."""

import argparse
import itertools
import re
import shlex
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from measurement import DEFAULT_BINARY, measure_process

DERIVATION_TOOL = DEFAULT_BINARY.with_name("derive-automaton")
NUMBERINGS = ("native", "breadth-first", "depth-first", "interleaved", "sharded", "hashed")
SPLITS = ("tune", "confirm")
# Arguments of `dfamin generate`.
OTHER_FAMILIES = ("sink", "random", "mixed --depth 50000", "counter --depth 50000", "literal --depth 50000",
                  "layered --depth 2000", "fibonacci --symbols 1 --reduction 1")


@dataclass(frozen=True)
class Source:
    """An automaton, and the command that writes it to the placeholder {output}."""

    name: str
    command: list[str]

    def get_split(self) -> str:
        """All numberings of an automaton are in one split, so that tuning on one cannot fit the other."""
        return SPLITS[zlib.crc32(self.name.encode()) % len(SPLITS)]


def add_corpus_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("corpus")
    group.add_argument("--files", nargs="*", type=Path, default=[],
                       help="real automata, each in one part; the products of neighbors are added")
    group.add_argument("--generator", nargs=2, action="append", default=[], metavar=("NAME", "COMMAND"),
                       help="a further generator, with the placeholders {states}, {seed} and {output}")
    group.add_argument("--other-families", action="store_true", help="add skewed, random and deep inputs")
    group.add_argument("--states", nargs="+", type=int, default=[300_000, 2_000_000, 10_000_000],
                       help="sizes of the generated inputs; default: %(default)s")
    group.add_argument("--seeds", nargs="+", type=int, default=[1, 2], help="default: %(default)s")
    group.add_argument("--product-states", type=int, default=3_000_000, help="default: %(default)s")
    group.add_argument("--numberings", nargs="+", choices=NUMBERINGS,
                       default=["native", "depth-first", "sharded"], help="default: %(default)s")
    group.add_argument("--split", choices=SPLITS, help="only one half of the automata")
    group.add_argument("--match", default="", metavar="REGEX", help="only automata whose name matches")


def list_sources(options: argparse.Namespace) -> list[Source]:
    families = ["ids", *(OTHER_FAMILIES if options.other_families else [])]
    generators = {family: [str(DEFAULT_BINARY), "generate", *family.split(), "--states", "{states}",
                           "--seed", "{seed}", "-o", "{output}"] for family in families}
    generators |= {name: shlex.split(command) for name, command in options.generator}
    sources = [Source(f"{name}, {state_count} states, seed {seed}",
                      [word.replace("{states}", str(state_count)).replace("{seed}", str(seed))
                       for word in command])
               for (name, command), state_count, seed
               in itertools.product(generators.items(), options.states, options.seeds)]
    for files in [*((file,) for file in options.files), *zip(options.files[::2], options.files[1::2])]:
        sources.append(Source(" x ".join(file.name.split(".")[0] for file in files),
                              [str(DERIVATION_TOOL), *map(str, files), "--states",
                               str(options.product_states), "-o", "{output}"]))
    return [source for source in sources
            if options.split in (None, source.get_split()) and re.search(options.match, source.name)]


def provide_inputs(options: argparse.Namespace, directory: Path) -> Iterator[tuple[str, Path]]:
    """Yields the name and the .dfa file of each input. A file exists only until the next is requested."""
    native_path, renumbered_path = directory / "native.dfa", directory / "renumbered.dfa"
    for source in list_sources(options):
        measure_process(*(word.replace("{output}", str(native_path)) for word in source.command))
        for numbering in options.numberings:
            if numbering == "native":
                yield source.name, native_path
                continue
            measure_process(DERIVATION_TOOL, native_path, "--numbering", numbering, "-o", renumbered_path)
            yield f"{source.name}, {numbering}", renumbered_path
            renumbered_path.unlink()
        native_path.unlink()
