"""Both ways to install, into temporary directories."""

import json
import re

from support.local_cluster import BINARY, run_program

BUILD_DIRECTORY = BINARY.parent


def check_installation(prefix):
    binary = prefix / "bin/dfamin"
    expected = run_program(binary, "generate", "ids", "--states", "1000", "-o", "a.dfa", "--json", cwd=prefix)
    result = run_program(binary, "minimize", "a.dfa", "-o", "b.dfa", "--json", cwd=prefix)
    assert json.loads(result)["minimal_state_count"] == json.loads(expected)["minimal_state_count"]
    unit_lines = (prefix / "lib/systemd/system/dfamin.service").read_text().splitlines()
    assert {"User=dfamin", "OOMPolicy=continue"} <= set(unit_lines)
    assert "--job" in run_program(prefix / "share/doc/dfamin/bench/summarize_trace.py", "--help")
    check_library(prefix, json.loads(result))


def check_library(prefix, expected):
    """Builds the installed example against the installed library, and compares it with the command."""
    run_program("cmake", "-S", "share/doc/dfamin/examples/library", "-B", "example", "-G", "Ninja",
                f"-DCMAKE_PREFIX_PATH={prefix}", cwd=prefix)
    run_program("cmake", "--build", "example", cwd=prefix)
    output = run_program(prefix / "example/minimize_file", "a.dfa", "c.dfa", cwd=prefix)
    assert output == f"minimal_state_count: {expected['minimal_state_count']}\ndigest: {expected['digest']}\n"
    assert (prefix / "c.dfa").read_bytes() == (prefix / "b.dfa").read_bytes()


def test_cmake_installs_a_working_binary(tmp_path):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path, cwd=tmp_path)
    check_installation(tmp_path)


def test_debian_package_has_a_working_binary_and_its_dependencies(tmp_path):
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path, cwd=tmp_path)
    [package] = tmp_path.glob("dfamin_*.deb")
    dependencies = run_program("dpkg-deb", "--field", package, "Depends", cwd=tmp_path)
    assert "etcd-server" in dependencies and "libzstd1" in dependencies
    run_program("dpkg-deb", "--extract", package, "root", cwd=tmp_path)
    check_installation(tmp_path / "root/usr")


def test_library_leaves_the_allocator_signals_and_logging_to_its_host():
    library = BUILD_DIRECTORY / "src/library/libdfamin.so"
    exports = run_program("nm", "--dynamic", "--demangle", "--defined-only", library).splitlines()
    assert exports and all("dfamin::abi1::" in line for line in exports)
    imports = run_program("nm", "--dynamic", "--demangle", "--undefined-only", library)
    assert not re.findall(r"\b(?:mallctl|mallopt|signal|sigaction|setrlimit|spdlog)\b", imports)
    assert "jemalloc" not in run_program("ldd", library)
