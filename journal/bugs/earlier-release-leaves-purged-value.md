# A value that an earlier release had only freed survived its purge

- **Found by** a model that read [an earlier fix](ancestor-writer-keeps-purged-value.md).
- **Cause:** releases up to 0.3.0 erase nothing at a seal, and those up to 0.4.0 erase no [replayed value](idle-interim-writer-keeps-purged-value.md). No writer asks such a node to apply a purge.
- **Fix:** the first scrub pass after a start also reads the owner's shards that this node has not written, and erases each value that a segment still holds.
- **Rejected, by reading:** the release queue, in which every purge would wait for that walk after each restart; and a stored marker, which changes the format.
- **Cost:** that pass is longer by those shards' records, at most 256 a second. It starts after 60 s, so a large node needs hours.
- **Limit:** a chain that a transfer or a seal interrupts is finished after the next start.
- **Test:** `a_scrub_of_freed_values_continues_in_successors_and_keeps_records_and_retained_values`. No regression test has it, because those run no earlier release.
