# Two replicas with old disks lost a saved write

**Found** by a model acting as tester, on real processes.

**Symptom.** Two of a write's three replicas started from a copy of their directory, or without one sector of their last batch, while the writer
and the third were down. Reads returned the old value, and the next term dropped the write. If the holders had its certificate, the range became divergent.

**Cause.** Recovery ended after three other members' reports, each of which could come from another old disk, or from a node of the owner
that never was the writer. It also waited only for certified heads, and the certificate may have reached only the client.

**Fix.** A store is marked as unverified when its files are copies (`store_origin.rs`) or recovery cuts off an entry. Each shard keeps the mark
across restarts. Its replica joins no quorum until its log covers the last heads of three verified members, or of any four (`shard/rejoin.rs`).

**Cost.** Wire version 3. With two unverified stores among four running members, or one if the last writer is down, a shard waits for a fifth.
A power loss during writes can cause that.

**Wrong guess.** The first version let a later promise stand in for a missing commit. A node of the owner promises while it is unverified,
so it verified itself by campaigning. Seed 17 of `restore_two_random_holders` showed that.

**Not fixable** while four members must suffice after a restart: two rollbacks that leave no trace, not even a [new mount](block-snapshots-lose-write.md). Let A and B be
restored, C and D have missed the write, and the others be down. Every byte on the four disks, and every message, is then the same as in a run without
the write, in which they must make progress. `model/src/old_disks.rs` finds that trace. A copy of a node that had never run likewise equals its first start.
The operator can create the file `unverified` in both cases.

**Tests.** `test_two_rollbacks_lose_write`; the scenarios in `rejoins.rs` (52 of 100 seeds of `restore_two_random_holders` fail with
`--disable verify-old-log`, and none of 500 with the rule); the model; the tests of `store_origin.rs`.
