"""Checks that each relative link in the tracked Markdown files names an existing file and heading."""

import re
import subprocess
import sys
from pathlib import Path

CODE_PATTERN = re.compile(r"^```.*?^```|`[^`\n]*`", re.DOTALL | re.MULTILINE)
RELATIVE_LINK_PATTERN = re.compile(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)")


def main() -> None:
    pages = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    errors = [f"{page}: broken link to {link}" for page in pages for link in list_broken_links(Path(page))]
    if errors:
        sys.exit("\n".join(errors))


def list_broken_links(page: Path) -> list[str]:
    broken_links = []
    for path, anchor in RELATIVE_LINK_PATTERN.findall(CODE_PATTERN.sub("", page.read_text(encoding="utf-8"))):
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{path}#{anchor}".rstrip("#"))
    return broken_links


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(encoding="utf-8"), re.MULTILINE)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


if __name__ == "__main__":
    main()
