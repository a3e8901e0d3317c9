"""Two bits flip in the header of an old frame on each of three replicas, which then restart. No saved write may be lost.

The frame holds another lab's record. The second test overwrites 512 bytes from there on. `--control` flips one bit.
The third test also deletes the parity files, except with `--control`. The write may then be lost, but not silently.
"""

import signal

from regressions.harness.disk_faults import remove_parity_files
from regressions.harness.pool import Pool
from regressions.harness.possible_loss import read_through_loss
from regressions.harness.support import wait_until
from regressions.multiple_faults.test_two_rollbacks_lose_write import FRAME_HEADER_BYTES, SECTOR_BYTES

ADDRESS = "lab-00:data/key"


def damage_frame_header(directory, marker, bit_masks):
    """Flips `bit_masks` in the bytes from the start of the first frame that contains `marker`."""
    path = max(directory.glob("*.segment"))
    contents = bytearray(path.read_bytes())
    marker_offset, offset = contents.index(marker), 0
    while (
        end := offset + FRAME_HEADER_BYTES + int.from_bytes(contents[offset : offset + 4], "little")
    ) <= marker_offset:
        offset = end
    for index, bit_mask in enumerate(bit_masks):
        contents[offset + index] ^= bit_mask
    path.write_bytes(contents)


def check_saved_write(bit_masks, has_parity=False, may_lose_write=False):
    with Pool() as pool:
        pool.start_all()
        for lab in ("lab-00", "lab-01"):
            pool.run_checked("namespace", "create", "data", "--shared", lab=lab, timeout="60s")
        pool.save_value("lab-01:data/unrelated-key", "value")
        pool.save_value(ADDRESS, "old")
        pool.wait_until_healthy()
        damaged, lagging = pool.nodes[2:5], [pool.nodes[1], pool.nodes[5]]
        pool.stop_nodes(lagging)
        pool.save_value(ADDRESS, "new", timeout="30s")
        pool.stop_nodes(damaged, signal.SIGTERM)
        for node in damaged:
            damage_frame_header(pool.get_data_directory(node), b"unrelated-key", bit_masks)
            if not has_parity:
                remove_parity_files(pool.get_data_directory(node))
        pool.start_nodes(damaged + lagging)
        if may_lose_write:
            assert read_through_loss(pool, ADDRESS, "new") in ("old", "new")
            assert all(any(pool.get_data_directory(node).glob("quarantine/*")) for node in damaged)
            return
        answers = []

        def has_answer_after_acceptance():
            pool.run_command("accept-loss", config=pool.create_client("lab-00"), timeout="3s")
            answers.append(pool.get_value(ADDRESS, pool.create_client("lab-00")))
            return answers[-1][0] != 4

        wait_until(has_answer_after_acceptance, 60)
        assert answers[-1] == (0, "new"), f"expected (0, 'new'), got {answers[-1]} after damage to another lab's frame"


def test_flipped_frame_header_quarantines_node(is_control):
    check_saved_write([1 if is_control else 3])


def test_corrupt_sector_quarantines_node(is_control):
    check_saved_write([1] if is_control else [0xFF] * SECTOR_BYTES, has_parity=True)


def test_damage_beyond_parity_gives_no_wrong_answer(is_control):
    check_saved_write([0xFF] * SECTOR_BYTES, has_parity=is_control, may_lose_write=not is_control)
