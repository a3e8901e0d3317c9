# One corrupt sector cost a node all its shards

- **Found by:** A model, as the remainder of [a flipped frame header](flipped-frame-header-quarantines-node.md) and of [a corrupt last copy](corrupt-value-blocks-last-copy.md).
- **Symptom:** After 512 corrupt bytes in one lab's commit on three nodes, another lab lost a saved write. The loss was reported. Two corrupt bytes in a
  record header of a last copy kept its whole range without a quorum.
- **Cause:** A node's events and checkpoint exist only on that node, and a last copy's headers too. The store could detect their damage, but not repair it.
- **Fix:** Each segment, the checkpoint and `identity` have a parity file, which rebuilds any 4 KiB per MiB. The node keeps its shards and its incarnation.
- **Also fixed:** One unreadable block inside a checkpoint's frame could pass for a failed device, so the node did not start. `rebuild_frame_header` copied and hashed
  up to 5 MiB for each of 144 candidates, on every failed read. It now hashes them once, and a failed correction is repeated at most once a second.
- **Rejected:** Skipping the damage or cutting the log there needs a new incarnation, so three such nodes still report a loss, and the lost event's shard is unknown.
  A second copy of each event and record would double the log of small records. Repairs during compaction would apply parity without a frame's checksum, so an
  outdated parity file could corrupt intact data.
- **Cost:** Format version 4, 0.9% of the disk, and one more inode per file. Each batch also opens the parity file, and reads and writes 9 KB of it in the page cache.
  Publishing a file takes up to three more syncs, and punching holes reads their stripes once. The first start after an upgrade reads the checkpoint and the replayed log twice.
  `measure_store --record-count 300000`, in the test profile on a busy machine, three runs each without and with the parity of batches: the median CPU time per update rose from
  9.1 to 10.3 µs at 1,000 updates per sync, and from 132 to 213 µs at one. The runs varied by up to 60%, and no whole pool was measured.
- **Open:** Damage beyond the parity has the old results: `test_damage_beyond_parity_quarantines_node` and `test_header_beyond_parity_blocks_last_copy`, both expected to fail.
  They delete the parity files. The second needs a new feature: no receiver can verify a chain without that header, so the owner would have to sign a tree without the key.
  Damage to the last sync marker loses no covered entry, but after a crash it can [cost the incarnation](corrupt-sync-marker-costs-incarnation.md).
- **Failed attempts beyond the parity,** both built and discarded:
  - Replay skipped to the next intact frame and took a new incarnation. Of 131 single corrupt sectors in a log of two shards, 74 made replay panic, 2 left an undecodable
    entry, 54 still counted as damage, and 1 opened. In the regression test, the three nodes accepted no connections, in 3 of 3 runs. Events depend on earlier ones: a put
    commit's head is derived from the shard's previous head, and a settle names a commit of the tail. Nothing stored says which shards, truncations or promises a gap held,
    so isolating it needs a per-shard sequence number in each event, which is a format change.
  - An export omitted the corrupt link and its predecessors. The receiver refused the transfer with `UnexpectedRecord`, and the regression test failed in 3 of 3 runs.
    Accepting a cut chain would let a lying last replica drop any history. Marking the cut needs a new transfer item, which nodes of 0.4.0 cannot decode.
- **Tests:** `test_corrupt_sector_quarantines_node`, `test_corrupt_header_blocks_last_copy`, and the store's tests in `parity.rs`, which damage every block of every file.
  Tests of the other repairs now delete the parity files with their damage.
- **Later:** The first [cannot be prevented](../unverified-starts.md#what-cannot-be-prevented). `test_damage_beyond_parity_gives_no_wrong_answer` requires that the loss is reported.
