"""The status page in headless Chromium."""

import os
import time

from support.browser import open_page
from support.local_cluster import wait_until
from support.pause_points import JobPause

# The lowest contrast ratio, as WCAG 2 defines it, of each class of text and of a link with their background.
READ_MIN_CONTRAST = r"""{
  const getLuminance = color => color.match(/[\d.]+/g).slice(0, 3).map(value => value / 255)
      .map(value => value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4)
      .reduce((sum, value, index) => sum + value * [0.2126, 0.7152, 0.0722][index], 0.05);
  const pageBackground = getComputedStyle(document.documentElement).backgroundColor;
  const grid = document.querySelector(".grid");
  const samples = ["running", "complete", "stalled", "failed", "cancelled", "down"].map(
      className => grid.appendChild(Object.assign(document.createElement("span"), {className})));
  Math.min(...[...samples, ...document.querySelectorAll("a, th, #stale")].map(element => {
    const {color, backgroundColor} = getComputedStyle(element);
    const background = backgroundColor === "rgba(0, 0, 0, 0)" ? pageBackground : backgroundColor;
    const ratio = getLuminance(color) / getLuminance(background);
    return Math.max(ratio, 1 / ratio);
  }));
}"""


def test_page_shows_jobs_and_nodes(cluster, complete_job, tmp_path):
    name = complete_job["name"]
    with open_page(cluster, f"/?job={name}", tmp_path) as page:
        source = page.evaluate_script("document.body.innerHTML")
        assert page.take_screenshot().startswith(b"\x89PNG")
        assert not [entry for entry in page.log_entries
                    if entry["source"] == "security" and "favicon" not in entry["text"]]

    assert f'<h2>{name}: <span class="complete">complete</span></h2>' in source
    assert f'<a href="/?job={name}">' in source
    assert f"<td>Result digest</td><td>{complete_job['digest']}</td>" in source
    assert f"<td>Input digest</td><td>{complete_job['input_digest']}</td>" in source
    assert time.strftime("<td>Finished</td><td>%F %T UTC", time.gmtime(complete_job["finished_at"])) in source
    assert source.count("<progress") == len(complete_job["phase_seconds"])
    assert len(source.split('points="')[1].split('"')[0].split()) == len(complete_job["blocks_by_round"]) > 1
    assert "of 3 nodes healthy" in source


def test_refresh_keeps_scroll_positions_and_selection_and_marks_a_stale_page(start_cluster, small_input,
                                                                             tmp_path):
    cluster = start_cluster(1)
    digest = cluster.run_json("submit", "nightly-2031-04-05", small_input, "--wait")["digest"]
    read_position = "[scrollY, document.querySelector('#jobs .scroll').scrollLeft, getSelection()].join()"
    with open_page(cluster, "/?job=nightly-2031-04-05", tmp_path) as page:
        page.set_viewport(390, 400)
        assert page.evaluate_script("document.documentElement.scrollWidth") <= 390
        assert page.evaluate_script("document.querySelector('#jobs a').getClientRects().length") == 1
        page.evaluate_script("scrollTo(0, 200); document.querySelector('#jobs .scroll').scrollLeft = 50;"
                             "getSelection().selectAllChildren(document.querySelector('#job tr:last-child "
                             "td:last-child')); document.documentElement.style.overflowAnchor = 'none'")
        cluster.run("upload", "second", small_input)
        wait_until(lambda: "Jobs: 2" in page.get_text())
        assert page.evaluate_script(read_position) == f"200,50,{digest}"
        page.evaluate_script("document.querySelector('#jobs .scroll').scrollLeft = 0")
        read_edge = "document.querySelector('#jobs td:nth-child({})').getBoundingClientRect().{}".format
        assert page.evaluate_script(read_edge(1, "right")) <= page.evaluate_script(read_edge(2, "left"))
        assert "out of date" not in page.get_text()

        cluster.stop_nodes()
        wait_until(lambda: "This page is out of date" in page.get_text())


def test_page_keeps_names_in_view_and_the_focus_and_has_enough_contrast(start_cluster, small_input, tmp_path):
    cluster = start_cluster(1)
    for name in ("nightly-01", "nightly-02"):
        cluster.run("submit", name, small_input, "--wait")
    with open_page(cluster, "/", tmp_path) as page:
        page.set_viewport(390, 400)
        assert "Trend of nightly-*" in page.get_text()
        assert page.evaluate_script("document.documentElement.scrollWidth") <= 390
        for section in ("trend", "jobs"):
            read_left = f"document.querySelector('#{section} a').getBoundingClientRect().left"
            left = page.evaluate_script(read_left)
            assert page.evaluate_script(f"{{const table = document.querySelector('#{section} .scroll');"
                                        "table.scrollLeft = 100; table.scrollLeft}") == 100
            assert abs(page.evaluate_script(read_left) - left) < 1

        page.evaluate_script("document.querySelector('#row-nightly-01 a').focus()")
        cluster.run("submit", "refused", tmp_path / "<b>absent.dfa", exit_code=2)
        cluster.run("upload", "newest", small_input)
        wait_until(lambda: "Jobs: 4" in page.get_text())
        assert page.evaluate_script("document.activeElement.textContent") == "nightly-01"
        assert "<b>absent.dfa" in page.evaluate_script("document.querySelector('#problems').innerText")

        for scheme in ("light", "dark"):
            page.call_method("Emulation.setEmulatedMedia",
                             features=[{"name": "prefers-color-scheme", "value": scheme}])
            assert page.evaluate_script(READ_MIN_CONTRAST) >= 4.5


def test_page_of_a_paused_node_is_marked_before_its_request_times_out(start_cluster, tmp_path):
    cluster = start_cluster(1)
    with open_page(cluster, "/", tmp_path) as page:
        page.evaluate_script("AbortSignal.timeout = () => undefined")
        with cluster.pause_node(0):
            wait_until(lambda: "its node does not answer" in page.get_text())
        wait_until(lambda: "out of date" not in page.get_text())


def test_page_tells_a_replaced_token_from_a_silent_node(start_cluster, tmp_path):
    cluster = start_cluster(1)
    with open_page(cluster, "/", tmp_path) as page:
        config_file, token = cluster.directory / "node-0/node.toml", cluster.load_config()["token"]
        config_file.write_text(config_file.read_text().replace(token, token[::-1]))
        # A slow refresh first shows the banner of a silent node.
        wait_until(lambda: "out of date: its token is no longer valid" in page.get_text())


def test_refused_submit_shows_its_reason_below_newer_jobs(cluster, job_name, small_input):
    cluster.run("submit", job_name, small_input, "--expect-input-digest", "0" * 16, exit_code=2)
    cluster.run("submit", f"{job_name}-newer", small_input, "--wait")
    page = cluster.send_request("GET", f"/?job={job_name}").body.decode()
    assert "uploading, refused" in page and f"expected {'0' * 16}" in page
    assert page.index(f">{job_name}-newer</a>") < page.index(f">{job_name}</a>")


def test_submit_without_any_upload_leaves_its_reason(cluster, job_name, small_input):
    cluster.run("submit", job_name, "--expect-input-digest", "0" * 16, exit_code=2)
    assert "nothing was uploaded" in cluster.send_request("GET", f"/?job={job_name}").body.decode()
    assert cluster.run_json("submit", job_name, small_input, "--wait")["reason"] is None


def test_page_shows_the_parts_of_an_uploading_job(cluster, job_name, tmp_path):
    for index in (0, 2):
        part = tmp_path / f"{index}.dfa"
        cluster.run("generate", "random", "--states", 400, "--part", f"{index}/4", "-o", part)
        cluster.run("upload", job_name, part)
    page = cluster.send_request("GET", f"/?job={job_name}").body.decode()
    assert "200 of 400 states have arrived" in page
    assert "Complete parts: 2. The first state outside them is 100." in page


def test_status_counts_the_rows_of_an_unfinished_part(cluster, job_name, tmp_path):
    part = tmp_path / "invalid.dfa"
    cluster.run("generate", "random", "--states", 200_000, "-o", part)
    with part.open("r+b") as file:
        file.seek(-4, os.SEEK_END)
        file.write(b"\xff" * 4)
    cluster.run("upload", job_name, part, "--threads", 1, exit_code=2)

    wait_until(lambda: 0 < cluster.run_json("status", job_name)["uploaded_state_count"] < 200_000)
    assert cluster.run_json("status", job_name)["finished_state_count"] == 0
    text = cluster.run("status", job_name).stdout
    assert "of 200k states have arrived" in text and "last_progress:" in text and "block_count" not in text
    assert "Complete parts: 0." in cluster.send_request("GET", f"/?job={job_name}").body.decode()


def test_page_shows_no_other_job_for_an_unknown_name(cluster, complete_job):
    page = cluster.send_request("GET", "/?job=missing").body.decode()
    assert "No such job" in page and complete_job["digest"] not in page


def test_page_allows_no_inline_script_and_reflects_no_query(cluster):
    response = cluster.send_request("GET", "/?job=<b>reflected")
    assert response.headers["Content-Security-Policy"].startswith(
        "default-src 'none'; style-src 'self'; script-src 'self';")
    assert response.status == 200 and b"reflected" not in response.body


def test_time_left_refers_to_a_similar_job_that_was_deleted(start_cluster, small_input):
    cluster = start_cluster(1)
    cluster.run("submit", "yesterday", small_input, "--wait")
    cluster.run("delete", "yesterday")
    JobPause("today", phase="rounds")
    cluster.run("submit", "today", small_input)
    wait_until(lambda: b"job yesterday" in cluster.send_request("GET", "/").body)
