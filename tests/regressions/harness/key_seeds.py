"""Derives the keys of the labs and nodes that commands create from the test's name. Only the test build allows that."""

import itertools
import os

from pool_seeds import get_test_seed

SEEDED_COMMANDS = {("lab", "create"), ("node", "add")}

command_indexes = itertools.count()


def build_command_environment(arguments):
    if SEEDED_COMMANDS.isdisjoint(itertools.pairwise(arguments)):
        return os.environ
    seed = f"{get_test_seed(os.environ['JESPER_TEST_NAME'])}/{next(command_indexes)}"
    return os.environ | {"JESPER_TEST_KEY_SEED": seed}
