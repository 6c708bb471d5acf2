"""A job that release 0.1.0 accepted gets the digest of its input when it runs."""

from make_release_fixture import INPUTS
from support.recorded_cluster import restore_cluster
from support.reference_digest import compute_digest


def test_job_of_the_first_release_accepts_its_input_and_its_digest(dfamin, tmp_path):
    paths = {name: tmp_path / f"{name}.dfa" for name in ("queued", "running")}
    for name, path in paths.items():
        dfamin.run("generate", *INPUTS[name], "-o", path)
    options = {name: ["--expect-input-digest", compute_digest(path, 1)] for name, path in paths.items()}
    with restore_cluster(tmp_path, "0.1.0") as cluster:
        cluster.start_nodes()
        assert "stale" in cluster.run("wait", "queued", *options["running"], exit_code=2).stderr
        for name, path in paths.items():
            cluster.run("wait", name, *options[name])
            cluster.run("submit", name, path, *options[name])
            cluster.run("download", name, "-o", tmp_path / "result.dfa", *options[name])
