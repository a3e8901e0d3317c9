"""The record by which a node recognizes an older copy of its store."""


def forget_store_positions(pool, nodes):
    """Makes the stopped `nodes` unable to detect a rollback by themselves, as if their node directories were restored too."""
    for node in nodes:
        (pool.get_node_directory(node) / "store-position").unlink(missing_ok=True)
