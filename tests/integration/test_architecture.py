"""Checks the includes of src/ against the module table of docs/architecture.md."""

import re

from local_cluster import PROJECT_DIRECTORY

SOURCE_DIRECTORY = PROJECT_DIRECTORY / "src"


def read_allowed_dependencies():
    """Returns the transitive closure of the table, whose rows name only earlier modules."""
    page = (PROJECT_DIRECTORY / "docs/architecture.md").read_text()
    allowed = {}
    for module, dependencies in re.findall(r"^\| `(\w+)` \|.*\|(.*)\|$", page, re.MULTILINE):
        allowed[module] = {module}.union(*(allowed[name] for name in re.findall(r"\w+", dependencies)))
    return allowed


def test_modules_include_only_their_documented_dependencies():
    allowed = read_allowed_dependencies()
    assert set(allowed) == {path.name for path in SOURCE_DIRECTORY.iterdir()}
    for path in SOURCE_DIRECTORY.rglob("*.*"):
        module = path.relative_to(SOURCE_DIRECTORY).parts[0]
        assert set(re.findall(r'#include "(\w+)/', path.read_text())) - {"dfamin"} <= allowed[module], path


def test_verifier_is_independent_of_the_refinement():
    assert "refine" not in read_allowed_dependencies()["verify"]


def test_client_is_independent_of_the_node():
    assert read_allowed_dependencies()["client"].isdisjoint({"server", "job", "refine", "cluster"})


def test_public_headers_include_only_each_other_and_the_standard_library():
    includes = [name for path in PROJECT_DIRECTORY.glob("include/dfamin/*")
                for name in re.findall(r"#include (.*)", path.read_text())]
    assert includes and all(re.fullmatch(r'<\w+>|"dfamin/\w+\.h"', name) for name in includes)
