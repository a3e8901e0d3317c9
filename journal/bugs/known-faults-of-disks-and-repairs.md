# The known faults of old disks and forced seals

A model listed these faults of release 0.2.0 from the documents and the journal. The arguments below are a model's too, unless a row names a test.

| Row | Fault | Result |
|---|---|---|
| K1 | A lost sync marker and a zeroed sector pass for a torn write | **Fixed.** The store is unverified: `test_two_zeroed_sectors_lose_write`. A batch that vanishes whole is K6 |
| K2 | Three destroyed members lose saved writes | **Impossible.** A write must succeed with three replicas, and only replicas keep values, so those three can hold every copy. The loss is reported, and no node knows the lost version numbers |
| K3 | A repair loses writes with a lying owner, or three removed and lying replicas | **Impossible.** A liar can delete the third copy, which is K2: `hide_write_of_three_removed_members`. A lying owner can cause K4. Both are reported |
| K4 | A fork is split two against two, and the fifth replica is gone | **Impossible.** The runs in which the fifth receipted either branch leave the same state on all other nodes: `fork_evenly_and_retire_fifth_replica`, and the model's mutation `guess-branch` |
| K5 | A seal known only to an unreachable minority is repeated | **Impossible.** The owner sees the messages of a run in which that minority is destroyed and no seal exists, where it must repair. It is reported: `find_second_seal_after_partition` |
| K6 | A node cannot detect its old disk | **Fixed** for copied files: `test_two_rollbacks_lose_write` and `tests/regressions/old_disks/`. [**Impossible** for disk images](block-snapshots-lose-write.md). [**Fixed** for a deleted last segment](deleted-last-segments-lose-write.md) |
| K7 | A replica that misses a seal drops uncertified commits | [**Fixed**](survivor-discards-saved-writes.md): `test_survivor_discards_saved_writes`. [**Fixed**](fork-discards-last-copy.md) for a fork in that term: scenario `fork_term_of_last_copy` |
| K8 | No command imports `records.tar` | **Needs a new feature.** The loss is reported, and the archive keeps the bytes. No automatic import is possible: only the owner can sign its records, and later writes have reused those version numbers. An import is a new command by which the owner writes them again |
| K9 | Damage quarantines the whole directory | **Fixed** for [a record](two-flipped-bits-quarantine-node.md), [a frame header](flipped-frame-header-quarantines-node.md) and [transient errors](read-error-burst-aborts-node.md). [**Fixed**](corrupt-sector-quarantines-node.md) for a sector of any file: `test_corrupt_sector_quarantines_node`. **Open** beyond the parity: `test_damage_beyond_parity_quarantines_node` |
| K10 | Unwritten space that is not zero causes needless incarnations | **Impossible** for recovery; not reproduced on such a file system. Stale bytes after the last marker equal a damaged synced batch whose marker was lost, which needs the incarnation: `other_damage_in_a_synced_batch_whose_marker_was_lost_changes_the_incarnation_once`. Only a second sync per batch would separate them. Marking the store as unverified would avoid the incarnation, but that tolerates no liar beside it |
| K12 | Retired replicas serve their old state | [**Fixed**](retired-replicas-serve-stale-value.md) if they restart. [**Impossible**](running-retired-replicas-serve-stale-value.md) if they keep running, and likewise for the minority of K5 |
| K16 | A lineage of release 0.1.0 hides a forced seal before a term start | **Impossible** for a client. The succession holds only the first seal and the certified term start, as after two failovers. Refusing all of those would refuse intact ranges. Later releases repeat the forced seal: `restart_while_forced_seal_certifies_split` |
| K17 | Two certificates of one seal disagree on a possible loss | **Open**, by reading; not built and without a test. The refusal is needless, and `accept-loss` with its id ends it. Preferring the quorum's certificate is not enough: route checksums and requests name only the seal, so no node or client would ask for it |
| K28 | An entry with valid checksums that does not decode stops the node | **Impossible** to continue safely. The entry may be a promise, so skipping it could lose a saved write. A program wrote it, so every replica may have it, and a quarantine would give up all copies at once. The stop changes no file: the store's tests in `undecodable.rs` |
| K29 | Archiving abandoned writes stalls or stops a node | [**Fixed**](abandoned-records-stop-node.md): `abandoned_records_are_archived_or_else_not_dropped` |
