"""A job file and a client config have U+00A0 after an `=`. Each must be accepted, or its refusal must name that character.

With `--control` both have an ordinary space.
"""

import re

import pytest

from regressions.harness.pool import Pool


@pytest.mark.xfail(reason="the parser's error does not name U+00A0")
def test_toml_no_break_space_not_named(is_control):
    space = " " if is_control else " \u00a0"
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        job_file, config = pool.root / "job.toml", pool.directory / "lab-01" / "client.toml"
        job_file.write_text(f'wrap ={space}"echo 1"\n', encoding="utf-8")
        config.write_text(f'timeout ={space}"20s"\n' + config.read_text(), encoding="utf-8")
        results = [pool.run_command("job", "submit", job_file), pool.run_command("namespace", "list", lab="lab-01")]
        errors = [
            result.stderr.strip()
            for result in results
            if result.returncode != 0
            and not re.search(r"00a0|u\{a0\}|no-break|non-breaking", result.stderr, re.IGNORECASE)
        ]
        assert not (errors), f"expected success, or errors that name U+00A0; got {errors}"
