# Two flipped bits in a frame header cost every lab its copy

- **Found by:** A model, as the remainder of [two flipped bits](two-flipped-bits-quarantine-node.md).
- **Symptom:** After damage to one frame's length on three nodes, another lab lost a saved write. The loss was reported.
- **Cause:** A replay could not find the next entry, and quarantined the directory.
- **Fix:** A header's checksum covers its position, so a scan finds the next one. That yields the payload, and the header is computed from it.
  The result must have the stored header checksum, or differ in at most 8 bits. The nearest one wins, because a value can imitate frames.
- **Cost:** None for an intact log.
- **Limit:** The rebuild needs an intact payload, so [a corrupt sector](corrupt-sector-quarantines-node.md) needed a further fix.
- **Tests:** `test_flipped_frame_header_quarantines_node`, and the tests of `flipped_bits.rs`.
