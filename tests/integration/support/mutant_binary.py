"""Builds a copy of the dfamin binary with faults that an environment variable switches on.

Only the mutated sources are compiled. Their objects precede the release build's libraries in the link.
"""

import shlex
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from .local_cluster import BINARY, PROJECT_DIRECTORY, run_program

MUTANT_VARIABLE = "DFAMIN_MUTANT"
BUILD_DIRECTORY = BINARY.parent
PREAMBLE = f"""
#include <cstdlib>
#include <string_view>
#ifndef IS_MUTANT
#define IS_MUTANT(name) (std::getenv("{MUTANT_VARIABLE}") == std::string_view(name))
#endif
"""


@dataclass(frozen=True)
class Mutant:
    name: str
    path: str  # Relative to src/.
    anchor: str  # Occurs once in the file.
    statement: str  # Runs before `anchor`.
    expected_error: str  # A regular expression.


def get_build_command(target):
    """Returns the arguments of the compiler in the last step that builds `target`."""
    commands = run_program("ninja", "-t", "commands", "-s", target, cwd=BUILD_DIRECTORY).split("&&")
    return shlex.split(next(command for command in commands if " -o " in command))


def replace_option(arguments, option, value):
    arguments[arguments.index(option) + 1] = str(value)


def compile_source(path, mutants, directory):
    text = (PROJECT_DIRECTORY / "src" / path).read_text()
    for mutant in mutants:
        if mutant.path == path:
            assert text.count(mutant.anchor) == 1, f"update the anchor of the mutant {mutant.name}"
            text = text.replace(mutant.anchor,
                                f'if (IS_MUTANT("{mutant.name}")) {{ {mutant.statement} }}\n{mutant.anchor}')
    source = directory / path
    source.parent.mkdir(parents=True, exist_ok=True)
    source.write_text(PREAMBLE + text)
    module, name = path.split("/", 1)
    is_compiled_twice = "DFAMIN_ID_NAMESPACE" in text
    library = f"dfamin_{module}_id32" if is_compiled_twice else f"dfamin_{module}"
    arguments = get_build_command(f"src/{module}/CMakeFiles/{library}.dir/{name}.o")
    for option, suffix in {"-c": ".cpp", "-o": ".o", "-MF": ".d"}.items():
        replace_option(arguments, option, source.with_suffix(suffix))
    # A source with vector code includes itself, and must find its mutated copy.
    run_program(*arguments, "-O1", "-iquote", directory, cwd=BUILD_DIRECTORY)
    return str(source.with_suffix(".o"))


def build_mutant_binary(mutants, directory):
    with ThreadPoolExecutor(4) as executor:
        objects = list(executor.map(lambda path: compile_source(path, mutants, directory),
                                    {mutant.path for mutant in mutants}))
    arguments = get_build_command("dfamin")
    replace_option(arguments, "-o", directory / "dfamin")
    index = arguments.index("-o")
    run_program(*arguments[:index], *objects, *arguments[index:], cwd=BUILD_DIRECTORY)
    return directory / "dfamin"
