"""A valid put must be saved on a healthy pool, whatever other clients write.

One client repeats a put that exceeds the tree depth limit, and is rightly refused. Another client puts short new keys
into the same namespace. In the control, the first client's key is within the limit.
"""

import threading

import jesper

from regressions.harness.pool import Pool

PUT_COUNT = 1000


def check_ordinary_puts(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        deep_client, ordinary_client = (jesper.Client(str(pool.get_config())) for _ in range(2))
        deep_client.create_namespace("data", shared=True)
        # With this key, further keys under `b/` add no level above the deep keys.
        deep_client.put("lab-00:data/b/first", b"value")
        for length in range(1, 1000):
            deep_address = "lab-00:data/" + "a" * length
            try:
                deep_client.put(deep_address, b"value")
            except jesper.InvalidArgumentError as error:
                if "depth limit" not in str(error):
                    raise
                break
        else:
            raise RuntimeError("no key of up to 999 bytes exceeded the depth limit")
        stop_event, errors = threading.Event(), []

        def repeat_deep_put():
            while not stop_event.is_set():
                try:
                    deep_client.put(deep_address[:-1] if is_control else deep_address, b"value")
                except jesper.InvalidArgumentError:
                    pass

        threads = [threading.Thread(target=repeat_deep_put) for _ in range(2)]
        for thread in threads:
            thread.start()
        refused_addresses = []
        for index in range(PUT_COUNT):
            try:
                ordinary_client.put(f"lab-00:data/b/{index}", b"value")
            except jesper.InvalidArgumentError as error:
                errors.append(error)
                refused_addresses.append(f"lab-00:data/b/{index}")
                if len(errors) == 5:
                    break
        stop_event.set()
        for thread in threads:
            thread.join()
        for address in refused_addresses:
            ordinary_client.put(address, b"value")
        if errors:
            return f"expected {index + 1} saved puts; got {len(errors)} final refusals of keys that were saved when repeated alone: {errors[0]!r}"


def test_deep_key_rejects_other_puts(is_control):
    violation = check_ordinary_puts(is_control)
    assert not violation, violation
