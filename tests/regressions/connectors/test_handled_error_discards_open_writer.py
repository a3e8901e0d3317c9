import contextlib
import io

import fsspec

from regressions.harness.pool import Pool


def write_rows(binary_file, rows):
    """The text wrapper is local, but the caller owns and closes `binary_file`."""
    text_file = io.TextIOWrapper(binary_file)
    for row in rows:
        text_file.write(row)


def read_instrument(is_control):
    yield "new"
    if not is_control:
        raise EOFError


def test_handled_error_discards_open_writer(is_control):
    """A `close` or a `with` block that ends normally must save. With `--control`, the rows end without an error."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        options = {"config": str(pool.get_config()), "timeout": 60}
        for name in ("close", "with"):
            pool.save_value(f"lab-00:raw/{name}", "old")
        file = fsspec.filesystem("jesper", **options).open("lab-00:raw/close", "wb")
        with contextlib.suppress(EOFError):
            write_rows(file, read_instrument(is_control))
        file.close()
        with fsspec.open("jesper://lab-00:raw/with", "wb", **options) as file, contextlib.suppress(EOFError):
            write_rows(file, read_instrument(is_control))
        values = {name: pool.get_value(f"lab-00:raw/{name}", None, "60s")[1] for name in ("close", "with")}
        assert set(values.values()) == {"new"}, f"expected 'new' after a normal return; got {values}"
