"""Calls one test function inside its namespaces. Usage: python -m regressions.harness.run_test MODULE FUNCTION IS_CONTROL"""

import importlib
import os
import random
import sys
import traceback

from pool_seeds import get_test_seed

from .support import ASSERTION_EXIT_CODE, MISSED_TRIGGER_EXIT_CODE, MissedTriggerError

if __name__ == "__main__":
    module_name, function_name, is_control = sys.argv[1:]
    random.seed(get_test_seed(os.environ["JESPER_TEST_NAME"]))
    # `os._exit` does not wait for threads that a failed test has left blocked.
    try:
        getattr(importlib.import_module(module_name), function_name)(is_control == "True")
    except MissedTriggerError:
        traceback.print_exc()
        os._exit(MISSED_TRIGGER_EXIT_CODE)
    except AssertionError:
        traceback.print_exc()
        os._exit(ASSERTION_EXIT_CODE)
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        os._exit(1)
    os._exit(0)
