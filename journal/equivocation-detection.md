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
  forgot them, so P5 failed. The timed injector hid this by reusing a certified counter. A replica now keeps such a head
  for 30 s, and sends it to the others after 0.5 s, or at once if a client delivered it: on 300 machines, 2 of 70
  forks around a mass kill had no evidence, probably because a holder died within that delay. It keeps at most 32, so an owner can still hide heads behind a flood
  of other invalid ones; none of them can ever be saved or served.
- The first run of `measure_faults.py forks` also missed a fork, probably for the same reason. Its kill was then moved
  between two groups of forks, so that measurement does not cover a holder that dies as the fork arrives.

## No false evidence

A term's nonce is drawn by the process and never stored, so a restarted or copied node cannot continue a term. A retry
is a new commit or an answer from the version chain, never a second signature on an old counter.
