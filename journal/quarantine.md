# A node erases nothing by itself

## The problem

Release 0.1.0 formatted its directory after any `Damaged` error. That covered intact entries that it could not decode, so one
missed version number would have erased every upgraded replica. In a wrong `data_directory` it deleted `checkpoint` and `jobs/scratch`.

| Path that dropped data | Now |
|---|---|
| An intact entry that does not decode, or replays to another root | Stops the node. Recovery only reads until the replay has succeeded |
| An unknown kind of entry in the last batch, which was cut off as damage | The same |
| A wrong checksum, a gap, or a missing identity | The files move to `quarantine/N` |
| A damaged last batch | Copied there before the truncation |
| A forced seal that abandons what a node without a vote holds | Those records are archived there first |
| A torn write, a tail that a valid term start replaces, a surplus copy | Still dropped: nothing in them was saved, or five replicas hold it |

The forced seal was found only by listing every call that drops a shard. Three holders of a write can take new incarnations with
their data intact. The owner asks such nodes only if no replica remains, so they then erased the last copies.

## Options

- **Delete a quarantine once the shards are healthy.** Rejected: a store that does not open cannot show which heads it holds.
- **Refuse only file names that collide.** Rejected: another program can create `temporary` later.
- **Move `identity` with the other files.** Rejected: a crash in between leaves a directory that 0.1.0 formats. It is copied.
- **Archive abandoned records in background steps.** That needs a new event, a hidden shard and a third kind of task. The
  blocking copy stalls one node for as long as it takes to write the lost data once, and only after a possible loss. Not measured.

## A failed fsync

Linux marks the pages clean, so a restart reads them and its own fsync writes nothing. Evicting the cache is only advice, and
`O_DIRECT` is not available everywhere. Recovery writes the entries after the last sync marker again, which is at most one batch.
With an injected failure, `strace` showed the same 3,495 bytes at the same offset before the restart's first `fdatasync`.

## Read errors

Mapping `EIO` to `Damaged` would have been one line. But reads fetch up to 128 KiB around their entry, so one bad block in a value
would cost the whole store. Unreadable blocks become filler bytes instead, and the checksums decide. Two further faults showed up
by reading: repairing a value fails if it covers only a part of the bad block, and a compaction that fails for ever prevents every checkpoint.

## The undetected rollback stays

A synced batch with a zeroed sector and no marker has the same bytes as a torn one. A second sync for the marker doubles the
latency, and fails if the zeroed sector holds that marker. A new incarnation per torn write forces seals after a power loss of the pool.
Waiting for a fourth peer's report breaks the promise of progress with four replicas.
