"""zarr operations on `jesper://.../run[1]` must change that array, and no other.

`--control` names the array `run(1)`.
"""

import jesper
import zarr

from regressions.harness.pool import Pool


def check_arrays(pool, is_control):
    client, failures = jesper.Client(str(pool.get_config())), []
    client.create_namespace("raw")
    name = "run(1)" if is_control else "run[1]"

    def create_array(array_name, **options):
        return zarr.create_array(
            f"jesper://lab-00:raw/{array_name}",
            shape=(4,),
            chunks=(2,),
            dtype="i4",
            storage_options={"config": str(pool.get_config())},
            **options,
        )

    other_array, array = create_array("run1"), create_array(name)
    other_array[:], array[:] = 7, 5
    array[:2] = 0
    if (values := array[:].tolist()) != [0, 0, 5, 5]:
        failures.append(f"{name} after [:2] = 0: expected [0, 0, 5, 5]; got {values}")
    if (values := other_array[:].tolist()) != [7] * 4:
        failures.append(f"run1 after a write to {name}: expected [7, 7, 7, 7]; got {values}")
    if (values := create_array(name, overwrite=True)[:].tolist()) != [0] * 4:
        failures.append(f"{name} after overwrite=True: expected [0, 0, 0, 0]; got {values}")
    if (key_count := len(list(client.list("lab-00:raw/run1/")))) != 3:
        failures.append(f"run1 after overwrite=True of {name}: expected 3 keys; got {key_count}")
    return failures


def test_bracket_path_deletes_other_array(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_arrays(pool, is_control)
    assert not violation, violation
