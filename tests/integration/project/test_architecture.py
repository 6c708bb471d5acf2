"""Checks the includes of src/ against the module table of docs/design/architecture.md."""

import functools
import re

from support.local_cluster import PROJECT_DIRECTORY

SOURCE_DIRECTORY = PROJECT_DIRECTORY / "src"


def read_allowed_dependencies():
    """Returns the transitive closure of the table, whose rows name only earlier modules."""
    page = (PROJECT_DIRECTORY / "docs/design/architecture.md").read_text()
    allowed = {}
    for module, dependencies in re.findall(r"^\| `([a-z]+)` \|.*\|(.*)\|$", page, re.MULTILINE):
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


ID_HEADER = SOURCE_DIRECTORY / "rows/ids.h"
ID_NAMESPACE = "namespace dfamin::inline DFAMIN_ID_NAMESPACE"


@functools.cache
def depends_on_id_width(path):
    includes = [SOURCE_DIRECTORY / name for name in re.findall(r'#include "(.*)"', path.read_text())]
    return path == ID_HEADER or any(depends_on_id_width(include) for include in includes if include.exists())


def list_id_module_files():
    """Yields the files of the modules that are compiled for both ID widths, except COMPILED_ONCE."""
    for list_path in SOURCE_DIRECTORY.glob("*/CMakeLists.txt"):
        if "dfamin_add_id_module" in (text := list_path.read_text()):
            compiled_once = {list_path.parent / name for name in re.findall(r"[\w/]+\.cpp", text)}
            yield from {*list_path.parent.rglob("*.h"), *list_path.parent.rglob("*.cpp")} - compiled_once


def test_code_that_depends_on_the_id_width_has_its_namespace():
    """Otherwise the linker would silently take one width's definition for both."""
    paths = set(list_id_module_files())
    assert ID_HEADER in paths
    for path in paths - {ID_HEADER}:
        namespaces = re.findall(r"^namespace dfamin\b.*(?= \{)", path.read_text(), re.MULTILINE)
        is_compiled_twice = path.suffix == ".cpp" or depends_on_id_width(path)
        assert {name.startswith(ID_NAMESPACE) for name in namespaces} == {is_compiled_twice}, path


def test_only_one_header_tests_the_id_width():
    paths = [path for path in SOURCE_DIRECTORY.rglob("*.*") if "DFAMIN_ID_BITS" in path.read_text()]
    assert paths == [ID_HEADER]


def test_jobs_reach_the_id_widths_only_by_dispatch():
    for module in ["automaton", "api", "checkpoint", "job", "server", "client", "node"]:
        for path in (SOURCE_DIRECTORY / module).rglob("*.*"):
            text = path.read_text()
            for name in re.findall(r'#include "((?:rows|shard|refine|renumber|verify|engine)/.*)"', text):
                assert not depends_on_id_width(SOURCE_DIRECTORY / name), (path, name)


def test_hash_tables_survive_a_refused_allocation():
    """Those of Abseil corrupt the heap if their growth throws."""
    assert [path for path in SOURCE_DIRECTORY.rglob("*.*")
            if re.search(r"absl::(flat|node)_hash", path.read_text())] == []
