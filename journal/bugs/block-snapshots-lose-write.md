# Two restored disk images lose a saved write

Open.

- **Found by:** A model, as the remainder of [two rollbacks](two-rollbacks-lose-write.md).
- **Symptom:** Two of a write's three replicas start from older ext4 images while its other holders are down. Reads return the old value,
  also after those return.
- **Cause:** An image keeps the change times, so the stores count as verified.
- **Attempt:** Treat every start as unverified, tried by creating the file `unverified` on each node. The test then refuses and later reads the new
  value. But the run without any rollback refuses too, with four intact replicas up, which the guarantees exclude.
- **Why no rule has both:** Let A and B be restored, C and D have missed the write, and the others be down. All bytes on the four disks, and all
  messages, are those of a run without the write, in which the four must answer. Only state outside the image can tell the runs apart:
  a peer's memory of a log position and the operator's mark, which both count, or a hardware counter.
- **Not built:** Waiting at each start for the members that are reachable. That helps only if another holder is up.
- **Tests:** The expected failure `test_block_snapshots_lose_write`, and the model `old_disks` without `marks_old_disks`.
