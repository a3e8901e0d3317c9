"""The examples in the manual run as they are."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("page", ["README.md", "docs/guide/python.md"])
def test_examples_run(pool, tmp_path, monkeypatch, page):
    examples = re.findall(r"```python\n(.*?)```", (Path(__file__).parents[2] / page).read_text(), re.DOTALL)
    assert examples
    (tmp_path / "pool").symlink_to(pool.directory)
    monkeypatch.chdir(tmp_path)
    exec("\n".join(examples), {})  # noqa: S102


@pytest.mark.parametrize("page", ["organizing.md", "pipelines.md", "reproducing.md"])
def test_guide_commands_run(tmp_path, page):
    text = (Path(__file__).parents[2] / "docs/guide" / page).read_text()
    blocks = re.findall(r"```(sh|python)\n(.*?)```", text, re.DOTALL)
    assert blocks
    directories = [Path(os.environ["JESPER_BINARY"]).parent, Path(sys.executable).parent, os.environ["PATH"]]
    environment = os.environ | {"PATH": ":".join(map(str, directories)), "XDG_CACHE_HOME": str(tmp_path / "cache")}
    (tmp_path / "pool").symlink_to(Path(os.environ["JESPER_CONFIG"]).parents[1])
    for language, code in blocks:
        interpreter = ["bash", "-euxo", "pipefail"] if language == "sh" else [sys.executable]
        subprocess.run([*interpreter, "-c", code], cwd=tmp_path, env=environment, check=True, timeout=300)
