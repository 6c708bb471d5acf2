"""The status page in headless Chromium."""

import os
import subprocess

from local_cluster import TIMEOUT_SECONDS

BROWSER_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                 "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
                 "--ignore-certificate-errors",
                 "--enable-logging=stderr", "--window-size=1280,1000"]


def test_page_shows_jobs_and_nodes(cluster, complete_job, tmp_path):
    host, port = cluster.get_address()
    name = complete_job["name"]
    screenshot = tmp_path / "page.png"
    browser = subprocess.run(
        ["chromium", *BROWSER_FLAGS, *(["--no-sandbox"] if os.geteuid() == 0 else []), "--dump-dom",
         f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {host}",
         f"--user-data-dir={tmp_path / 'profile'}", f"--screenshot={screenshot}",
         f"https://operator:{cluster.load_config()['token']}@{host}:{port}/?job={name}"],
        capture_output=True, text=True, check=True, timeout=TIMEOUT_SECONDS)

    page = browser.stdout
    assert f'<h2>{name}: <span class="complete">complete</span></h2>' in page
    assert f'<a href="/?job={name}">' in page
    assert f"<td>{complete_job['digest']}</td>" in page
    assert page.count("<progress") == len(complete_job["phase_seconds"])
    assert len(page.split('points="')[1].split('"')[0].split()) == len(complete_job["blocks_by_round"]) > 1
    assert "of 3 nodes healthy" in page
    assert "CONSOLE" not in browser.stderr, "the page violates its content security policy"
    assert screenshot.read_bytes().startswith(b"\x89PNG")


def test_page_allows_no_script_and_reflects_no_query(cluster):
    response = cluster.send_request("GET", "/?job=<b>reflected")
    assert response.headers["Content-Security-Policy"].startswith("default-src 'none'; style-src 'self';")
    assert response.status == 200 and b"reflected" not in response.body
