# Removals that were planned before a possible loss

An expiry names version numbers, which recur after a possible loss. A [suspended pass](bugs/delayed-expiry-removes-new-versions.md) therefore removed another record.
Only the chosen option was built; the others were rejected by reading.

| Option | Result |
|---|---|
| `Condition::WrittenBy` the latest header | Exact, but each concurrent put refuses the expiry, so a hot key never expires |
| The hashes of the expired links in the operation | A new signed format, which level 5 lacks. It also misses a case: the loss removes only the successor, so the same record is current again, and can be pinned and replaced before the expiry arrives |
| Send it only to shards with the same last possible loss | **Chosen.** Between two losses a version number names one record. Each write already names its shard, which fixes the lineage, so the writer enforces it at every level |

Chunks are in other shards than their key, and no write spans two. Their removal can only check the key's shard, before its first write and then every 2 s.
A check per chunk would add a round trip to each, and still leave the writes in flight.

A first version also discarded cached age attestations after a loss, because counters can then be lower. It was removed: the pass has read the shard before
the attestation, so its watermark refuses a log that has lost those commits. For the same reason, a removal of chunks plans again in a new session.
