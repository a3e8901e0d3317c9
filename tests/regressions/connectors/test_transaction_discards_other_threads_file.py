"""A file that a thread writes and closes outside any transaction must be saved.

Another thread has a transaction open at that time, and later aborts it. `--control` writes after that transaction.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import fsspec
import jesper
import pandas

from regressions.harness.pool import Pool


def check_transaction(pool, is_control):
    client, options = jesper.Client(str(pool.get_config())), {"config": str(pool.get_config())}
    client.create_namespace("raw")

    def save_table():
        pandas.DataFrame({"kelvin": [12.5]}).to_csv("jesper://lab-00:raw/table.csv", storage_options=options)

    with ThreadPoolExecutor(1) as executor:
        with contextlib.suppress(KeyError), fsspec.filesystem("jesper", **options).transaction:
            if not is_control:
                executor.submit(save_table).result()
            raise KeyError("an unrelated failure in the transaction's thread")
        if is_control:
            executor.submit(save_table).result()
    if list(client.list("lab-00:raw/table.csv")):
        return []
    return ["expected table.csv after to_csv returned normally in another thread; it was never saved"]


def test_transaction_discards_other_threads_file(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_transaction(pool, is_control)
    assert not violation, violation
