# Equivocation detection

## Problem

An owner can sign two heads with one counter and give them to different replicas. The key may never be read, the owner
may overwrite it at once, or the counter may be old, so detection cannot rely on clients or on the latest head. It also
must never convict a lab that restored a backup.

## Options

The message counts are derived, not measured, for 50,000 commits a second and 25,000 shards.

| Option | Extra messages per second | Result |
|---|---|---|
| Each replica forwards each head to the other four | 1,000,000 | Twice the write path's 500,000. Rejected without building it. |
| Only clients compare heads | 0 | Misses keys that are never read. |
| Compare only the latest heads | as below | Misses a fork at 7 that is followed by 8. |
| **Each replica reports its last head to one co-replica every 1.5 s, and the receiver compares it with its log at that sequence** | at most 83,000, and 0 when idle | Chosen. |

On 60 one-core machines, two thirds of the CPU went to the network path, and a single write to an idle shard was
followed by about 50 messages of comparison. A replica whose heads keep getting certified is on the majority's branch
unless two members lie, so it now sends one message per 4.5 s. The other branch gets no certificates and keeps the
1.5 s interval.

## What is kept

Keeping every signed head costs about 400 bytes per commit, and a learner would have to copy them all. A node instead
keeps each head's hash, which the log root needs anyway, and the last signed head of each term. That head and one
inclusion proof are evidence against any other head of the term at any earlier sequence.

## Cases that the first design missed

- A state transfer or a seal discards a replica's tail. If that tail was the only copy of one branch, the evidence went
  with it. The replica now reports its last head to all members before it discards anything.
- Two conflicting commits can both arrive ahead of the log, where nothing compares them. The reorder buffer now does.
- After a split, the parent no longer exists on any node. Successors inherit the parent's log, so a late head of the
  parent is compared with every local shard that overlaps it.
- Two replicas can each get one head that neither can replay, because its counter is far ahead or its root is wrong. Both
  forgot them, so P5 failed. The timed injector hid this by reusing a certified counter. A replica then kept such a head
  in memory for 30 s, and sent it to the others after 0.5 s.

## Heads that no log accepts

On 300 machines, 2 of 70 forks around a mass kill had no evidence, and the first run of `measure_faults.py forks` missed one.
I responded in two wrong ways: I forwarded only the injector's heads at once, and I moved the test's kill between two groups
of forks. `writer-forks`, in which a running writer forks and the one holder is killed, missed 10 of 10 forks on that code.
In the simulator, so did a power loss, a partition of over 30 s, and 500 other invalid heads.

| Option | Result |
|---|---|
| Only write the head to disk | Evidence waits for the holder's restart, and a destroyed holder loses it |
| Only forward it at once | A partitioned holder that restarts loses it |
| Keep every head | One signature covers 256 heads, so an owner fills any disk |
| Treat a flood as evidence | A lagging replica sees the same from an honest writer |
| **Write it, forward it at once, and repeat until each replica confirms; one share of 1,024 per owner and sender** | Chosen: 0 of 10 missed, all labs within 10 ms. A commit that continues the log costs nothing more |

A full share refuses heads, which equals not sending them. It cannot refuse heads that leave the log, because they have
receipts, so the replica refuses that owner's commits instead until the share has room.

## The limit of evidence

Nodes kept the 256 highest terms per offender, so 300 forks of invented descriptors hid a real one from the pool.

| Option | Result |
|---|---|
| Keep the latest arrivals | Nodes never converge, and evicted items return as new ones |
| Stop all shards of a lab at the limit | One cloned machine with 256 shards would stop its whole lab |
| Also keep each known shard's highest term | My first design. Forks of unreached terms no longer stop a shard, so they hide the real one again |
| **Also keep each known shard's highest term among those that it has reached** | Chosen. Members then report each new term to the directory nodes |

## Keys that the lab has given up

A review by another model found both cases. Two heads of term 2^40 under a retired key stopped all shards of a lab, and no
resumption could pass that term. Evidence now stops a shard only in a term that the member has promised, and a retired key only in its own terms.

And a lab could give the replicas a signer under its old root key, and everyone else a rotated list without it. Merging
old lists would let a stolen old key fill the node limit, and any bound on unmerged lists can be filled by the liar. So a fork
now carries a Merkle proof of its signers from the signed list. The price is that a stolen old root key can convict its lab.

## A resumption that did nothing

On 300 machines, a shard that forked while its lab was down stayed stopped although `resume` had succeeded. A restarted node
without the evidence answered that nothing needed resuming. It now answers so only after three replicas report no fork.

## No false evidence

A term's nonce is drawn by the process and never stored, so a restarted or copied node cannot continue a term. A retry
is a new commit or an answer from the version chain, never a second signature on an old counter.
