# Reads and expiries behind a long history

## The problem

A tester, which was a model, measured both on one machine:

| Operation | Versions | Cost |
|---|---|---|
| Expiring the 99 oldest versions | 500,000 | The shard's puts stalled for 1.9 s, and nodes sent 209 MB |
| `get --version 5` | 300,000 | 1.7 s |

Members and the collector walked from the newest link, and the proof of an old version was every later header. One update a second under
a retention of 30 days leaves 2.6 million links.

## Options for the proof

| Option | Verdict |
|---|---|
| Three replicas name the same hash for a version, and the client reads on from there | Rejected. A history must be authentic even if all five replicas lie |
| Prove the old header in its commit's `batch_root`, and that head in the log | Rejected. Nodes keep only the hashes of old heads. Keeping heads and batch paths would take over 200 bytes more per commit, for good |
| The collector writes an amendment with the hashes of every 1,024th version | Rejected. It needs a pass over all keys, and helps only after that pass |
| One skip pointer per header, as in Bamboo's lipmaa links | Rejected. The writer would have to find an old link for each put, and its index lacks old links |
| **A stack of skip hashes in each header** | Chosen. It follows from the predecessor's header alone, so a put reads nothing more |

A link is a skip target if its `chain_bytes` passes a multiple of 64 KiB, and of the next level for each further factor of 128. Bytes and not versions
select the targets, because any number of amendments can share one version. A key with under about 230 links has no skip hash, and its headers keep
their earlier encoding. A million versions need two hashes, and a proof has at most about 230 + 128 + 35 links, which is one page.

A commit of an earlier release can still be in a tail after the upgrade, and has no skip hashes. A replica that derives another head for a commit that would give a
chain its first skip hash therefore derives it once more without. An owner can use that to leave its own reads slow, and nothing else.
The links that earlier releases wrote stay without skip hashes, so their proofs are as long as before, among those links.

A proof with skipped links is a claim of its own. As a `Record` claim it would have passed every existing check of a history, and a snapshot
could have named an older header as a key's state at its cut.

## Options for finding a link on the disk

| Option | Verdict |
|---|---|
| Each record stores the positions of its skip targets | Rejected. A transfer stores the newest links first, before their targets have positions |
| A map from hash to position | Rejected. One node can hold two copies of a chain, and old chains have no skip hashes |
| A map in memory only | Rejected. The first expiry after each restart would stall again, and the scrubber refills 256 links a second |
| **Per shard and key, the positions of the skip targets, in the checkpoint** | Chosen. 24 bytes per 230 links |

The index is also the progress of a search, so the history cursors and the resumable search for a page's start are deleted. A later page now names its start by
hash and `chain_bytes`, and begins with the key's latest header, which tells the client whether the value has been removed meanwhile.

The release queue uses the index only from a link whose own position is in it. A forced seal can replace a shard's chains under the same id, and a jump into the
new chain would free values that it retains.

## The collector

It reads windows of 128 to 16,384 versions from the old end, and stops at the first version that is too young. One expiry names at most 4,096 versions, because its
check blocks the shard's later commits: without that limit, expiring a whole million would stall as before.

## Result

`benchmarks/history.py BINARY depth`: a million versions, six nodes on eight cores of a machine that was overloaded by other work, built without LTO. It is **one run**, as is
that of the earlier code, whose three reads took 8,136, 4,611 and 26 ms. That run's expiry did not fall within its probe of puts, so the stall above is the comparison. The changes were not measured one by one.

| Operation | Time |
|---|---|
| `get --version` 5, 518,906 and 999,999, with the start of the command | 13, 12 and 10 ms |
| `gc` that expires 99 versions | 0.08 s |
| Puts at 500 a second before it: p99, maximum | 4.3 ms, 11 ms |
| The same during it | 12 ms, 35 ms |

The store's tests bound the work instead of the time: under 3,000 estimated µs per proof or expiry among 40,000 versions, where a walk takes over 80,000.
The cost of 32 to 64 more bytes in the headers of hot keys is not measured.
