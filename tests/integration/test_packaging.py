"""Both ways to install, into temporary directories."""

import json

from local_cluster import BINARY, run_program

BUILD_DIRECTORY = BINARY.parent


def check_installation(prefix):
    binary = prefix / "bin/dfamin"
    expected = run_program(binary, "generate", "ids", "--states", "1000", "-o", "a.dfa", "--json", cwd=prefix)
    result = run_program(binary, "minimize", "a.dfa", "-o", "b.dfa", "--json", cwd=prefix)
    assert json.loads(result)["minimal_state_count"] == json.loads(expected)["minimal_state_count"]
    assert "User=dfamin" in (prefix / "lib/systemd/system/dfamin.service").read_text()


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
