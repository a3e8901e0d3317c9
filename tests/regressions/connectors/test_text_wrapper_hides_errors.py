"""After an outage, a text file from `fsspec.open` must not skip text, or report an unsaved file as closed.

`--control` causes no outage.
"""

import contextlib
import signal

import fsspec
import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import MIB, describe_result

ADDRESS = "lab-00:raw/table.csv"


def open_text_file(pool, mode):
    return fsspec.open(f"jesper://{ADDRESS}", mode, config=str(pool.get_config()), timeout=20).open()


def test_text_wrapper_skips_text_after_error(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        text = "0123456789abcde\n" * (5 * MIB)
        pool.save_value(ADDRESS, text, timeout="60s")
        file, character_count = open_text_file(pool, "r"), 0
        while True:
            try:
                if not (piece := file.read(700_000)):
                    break
                if character_count == 0 and not is_control:
                    pool.signal_nodes(pool.nodes, signal.SIGSTOP)
                character_count += len(piece)
            except jesper.UnavailableError:
                pool.signal_nodes(pool.nodes, signal.SIGCONT)
            except jesper.JesperError as error:
                assert "call seek" in str(error)
                pool.wait_until_healthy()
                file.seek(0)
                assert file.read(100) == text[:100]
                return
        assert character_count == len(text), (
            f"expected {len(text)} characters or a lasting error; got {character_count} and a normal end"
        )


def test_text_wrapper_ignores_second_close(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        file = open_text_file(pool, "w")
        file.write("value")
        stopped = [] if is_control else pool.nodes
        pool.stop_nodes(stopped)
        with contextlib.suppress(jesper.JesperError):
            file.close()
        pool.start_nodes(stopped)
        pool.wait_until_healthy()
        try:
            file.close()
        except jesper.JesperError:
            assert not is_control
            return
        result = pool.run_command("get", ADDRESS)
        assert result.stdout == "value", (
            f"expected a saved file or an error from the second `close`; got for `get` {describe_result(result)}"
        )
