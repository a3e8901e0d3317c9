"""The examples in the manual run as they are."""

import re
from pathlib import Path

import pytest


@pytest.mark.parametrize("page", ["README.md", "docs/guide/python.md"])
def test_examples_run(pool, tmp_path, monkeypatch, page):
    examples = re.findall(r"```python\n(.*?)```", (Path(__file__).parents[2] / page).read_text(), re.DOTALL)
    assert examples
    (tmp_path / "pool").symlink_to(pool.directory)
    monkeypatch.chdir(tmp_path)
    exec("\n".join(examples), {})  # noqa: S102
