"""Checks the links of the Markdown pages, and the size of the manual."""

import re

from support.local_cluster import PROJECT_DIRECTORY

MAX_MANUAL_WORD_COUNT = 5000
PAGES = sorted(path for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md")
               for path in PROJECT_DIRECTORY.glob(pattern))


def read_without_code_blocks(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(encoding="utf-8"), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def list_relative_links(page):
    text = re.sub(r"`[^`\n]*`", "", read_without_code_blocks(page))
    return [link for link in re.findall(r"\]\(([^)\s]+)\)", text) if "://" not in link]


def is_resolvable(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_relative_links_and_anchors_resolve():
    links = [(page, link) for page in PAGES for link in list_relative_links(page)]
    assert links
    assert [f"{page}: {link}" for page, link in links if not is_resolvable(page, link)] == []


def test_manual_is_short():
    pages = PROJECT_DIRECTORY.glob("docs/manual/*.md")
    assert 0 < sum(len(page.read_text(encoding="utf-8").split()) for page in pages) <= MAX_MANUAL_WORD_COUNT
