"""Puts the record array of a data frame with a text column, and reads the saved bytes."""

import jesper
import pandas

from regressions.harness.pool import Pool


def check_record_array(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        client = jesper.Client(pool.get_config())
        client.create_namespace("raw")
        frame = pandas.DataFrame({"sample": ["alpha", "beta"], "count": [1, 2]})
        records = frame.to_records(index=False, column_dtypes={"sample": "S8"} if is_control else None)
        try:
            client.put("lab-00:raw/table", records)
        except (TypeError, ValueError) as error:
            print(f"the put is refused: {error}")
            return None
        value = client.get("lab-00:raw/table").value
        if b"alpha" not in value:
            return f"expected a TypeError, as for an array of objects; got a saved put of the addresses {value.hex(' ', 8)}"
    return None


def test_structured_array_saves_pointers(is_control):
    violation = check_record_array(is_control)
    assert not violation, violation
