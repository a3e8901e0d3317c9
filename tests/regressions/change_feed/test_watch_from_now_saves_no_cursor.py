"""Once `watch(cursor=..., from_now=True)` has returned, a crash must lose no later change.

The watch ends before its caller asks for the first change. `--control` asks for it first.
"""

import jesper

from regressions.harness.pool import Pool


def check_watch(pool, is_control):
    client, options = jesper.Client(str(pool.get_config())), {"cursor": pool.root / "samples.cursor", "from_now": True}
    client.create_namespace("raw")
    watch = client.watch("lab-00:raw/samples/", **options)
    client.put("lab-00:raw/samples/1", b"12.5")
    if is_control:
        next(watch)
    del watch
    keys = [
        change.key
        for change in jesper.Client(str(pool.get_config())).watch("lab-00:raw/samples/", once=True, **options)
    ]
    return [] if keys == ["samples/1"] else [f"expected ['samples/1'] from the restarted watch; got {keys}"]


def test_watch_from_now_saves_no_cursor(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_watch(pool, is_control)
    assert not violation, violation
