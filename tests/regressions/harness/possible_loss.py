"""Causes and accepts a possible loss."""

import shutil

from .support import require_within, wait_until


def delete_watermarks(pool, lab="lab-00"):
    for directory in (pool.directory / lab / "state").glob("watermarks-*"):
        shutil.rmtree(directory)


def erase_disks_and_accept_loss(pool, lost_nodes):
    """Erases `lost_nodes`, starts all stopped nodes, and accepts the possible losses of lab-00."""
    pool.stop_nodes(lost_nodes)
    for node in lost_nodes:
        pool.erase_disk(node)
    pool.start_nodes([node for node in pool.nodes if node not in pool.processes])
    require_within(lambda: pool.list_problems("possible_loss"), 60, "the possible loss")

    def accept_loss():
        result = pool.run_command("accept-loss", config=pool.create_client("lab-00"))
        return result.returncode == 0 and not result.stderr

    require_within(accept_loss, 60, "the acceptance")


def read_through_loss(pool, address, saved_value):
    """Returns the value of `address`, which may differ from `saved_value` only after lab-00 has accepted a reported loss."""
    read_value = lambda: pool.get_value(address, pool.create_client("lab-00"))

    def has_value_or_report():
        exit_code, text = read_value()
        assert exit_code == 4 or (exit_code, text) == (0, saved_value), f"got {exit_code}, {text!r} without a report"
        return exit_code == 0 or pool.list_problems("possible_loss")

    assert wait_until(has_value_or_report, 120), f"expected the value or a reported loss: {pool.describe_problems()}"
    answers = []

    def has_answer_after_acceptance():
        pool.run_command("accept-loss", config=pool.create_client("lab-00"), timeout="3s")
        answers.append(read_value())
        return answers[-1][0] == 0

    assert wait_until(has_answer_after_acceptance, 120), f"expected a value after `accept-loss`, got {answers[-1]}"
    return answers[-1][1]
