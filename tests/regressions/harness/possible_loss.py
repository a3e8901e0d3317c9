"""Causes a possible loss."""

from .support import require_within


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
