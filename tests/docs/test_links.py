"""Each relative link in a Markdown file names an existing path and, if it has a fragment, an existing heading."""

import re
import urllib.parse

from repository import REPOSITORY_DIRECTORY

MARKDOWN_DIRECTORIES = ["bench", "deploy", "docs", "journal", "models", "sim", "src", "tests"]
MARKDOWN_PATTERNS = ["*.md", *(f"{name}/**/*.md" for name in MARKDOWN_DIRECTORIES)]


def read_without_code_blocks(path):
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(encoding="utf-8"), flags=re.MULTILINE | re.DOTALL)


def read_anchors(path):
    """Returns the anchors that GitHub generates for the headings in `path`."""
    headings = re.findall(r"^#+ (.+)$", read_without_code_blocks(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path):
    """Yields each relative link in `path` whose target or anchor does not exist."""
    text = re.sub(r"`[^`]*`", "", read_without_code_blocks(path))
    for link in re.findall(r"\]\(([^)\s]+)", text):
        url = urllib.parse.urlsplit(link)
        if url.scheme:
            continue
        target = path.parent / urllib.parse.unquote(url.path) if url.path else path
        if not target.exists() or (url.fragment and target.suffix == ".md"
                                   and url.fragment not in read_anchors(target)):
            yield link


def test_relative_links_resolve():
    paths = [path for pattern in MARKDOWN_PATTERNS for path in REPOSITORY_DIRECTORY.glob(pattern)]
    assert paths
    assert [f"{path.relative_to(REPOSITORY_DIRECTORY)}: {link}"
            for path in paths for link in find_broken_links(path)] == []


def test_missing_path_and_missing_anchor_are_reported(tmp_path):
    path = tmp_path / "page.md"
    path.write_text("# Which port?\n[a](#which-port) [b](missing.md) [c](page.md#missing) `[d](code.md)`\n")
    assert list(find_broken_links(path)) == ["missing.md", "page.md#missing"]
