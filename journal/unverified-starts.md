# Every start is unverified

Models designed, tested and reviewed this change.

## The problem

A replica whose disk is older than its receipts must not vote until it has compared its log with enough members. Releases 0.3.0 and 0.4.0 made that comparison
only when a heuristic objected to the store. Each heuristic came from a lost write, and left the next one:

| Heuristic | Added for | Missed |
|---|---|---|
| The change times of `identity` and the last segment | [Copied files](bugs/two-rollbacks-lose-write.md) | Disk images, which keep those times |
| The file `last-segment-START` | [A deleted last segment](bugs/deleted-last-segments-lose-write.md) | Anything that also rolls that file back |
| The boot id, the device and an inode in `/sys/fs` | [Disk images](bugs/block-snapshots-lose-write.md) | `zfs rollback`, NFS servers, other file systems |
| A last segment that is older than the boot | [Images from before 0.4.0](bugs/pre-upgrade-images-lose-write.md) | The same images without a reboot |

No further heuristic can work. A rollback in place leaves the bytes of a run in which the write never arrived.

## Options

A model ran 2,800 random simulator seeds per row on release 0.4.1, 800 of them with `--mass-loss`:

| Stores that are unverified | Safety failures | Stalls with a minimal quorum |
|---|---|---|
| Only after a torn write, as the simulator had it | 0 | 0 |
| After a power loss, as the product had it | 0 | 15 |
| At every start (chosen) | 0 | 12 |

The product thus already paid the cost at each reboot, and the simulator hid that. The new cost is that restarts of only the processes count too. After a restart of the
whole pool a shard needs five members once. By calculation, 0.15% of the shards wait with 1% of the nodes down, and 11% with 10% down.

This option had been [tried and undone](bugs/block-snapshots-lose-write.md), because tests required four members that had just restarted to serve. That requirement was the bug.

We also considered trusting a store that the same process has just formatted, and a store that has never run. The second equals a backup from before the first start.
The first is safe, but it would keep the flag and its plumbing for one start in a node's life.

## What went

`Rejoin::load` starts every shard as unverified, so the node process and the simulator cannot differ. That made these needless: `store_mount.rs`, the file times,
the files `unverified` and `last-segment-START` with its write after each sync, the metadata entries `mount` and `incomplete-store`, a stored mark per shard, and
recovery's distinction between a torn tail and none. Only the mark of an erased copy is still stored. Format version 5 keeps an earlier release from trusting a store without marks.

A node's cached tiers are also outdated at every start. That ends a bug known from reading, in which a restored node forgot that at its second restart.
It costs each directory node one incremental tally per start.

## Log recovery

Recovery kept the incarnation after a damaged sync marker if only zeros followed and `last-segment-START` named that position. That file was never synced, and zeros can be
damage, so three such replicas verified each other and [lost a write](bugs/damaged-log-tail.md). Now only a file that ends at the marker counts, which a clean stop leaves.

Recovery also frees the space that is allocated ahead before it quarantines a tail, so that a full node can start. The obvious order is wrong: a crash after that truncation
would leave the file of a clean stop. The request for a new incarnation is therefore durable first.

## The progress checker

`check_minimal_quorums` demanded more than the guarantees state. Skipping it after two restarts would have skipped most runs, and trusting a node's report of being unverified would
excuse one that never finishes. It first demands progress as before. After a stall it asks the members for their states, and applies the documented rule itself. Only if a replica
has neither three verified members nor any four does it connect one more lab. It then demands progress with that lab, and again without it.

The verification also hid three other rules from the test that disables each rule. Four retired replicas, and a restored writer with three replicas, could no longer verify their logs.
Peers restored a promise that was sent before its sync, in all 500 random seeds. We noticed that only after the change, and each rule now has a scenario that gets past the verification.

## A new pool's start

The first version made `jesper dev up` one request interval slower: a node that starts first asks peers that are still down, and waited 400 ms to ask again.
A member now returns the first request of a peer whose state it lacks. These are 11 alternating starts of 16 nodes, with test builds on a busy machine:

| Version | Median | Range |
|---|---|---|
| Before | 0.41 s | 0.39 to 0.52 s |
| Every start unverified | 0.78 s | 0.69 to 0.92 s |
| With the returned request | 0.42 s | 0.39 to 0.55 s |

## What cannot be prevented

- **Three replicas lose a synced batch without a trace,** or return from old disks together. They equal three replicas that missed it, and verify each other.
- **Damage beyond the parity on three replicas.** Those three can hold every copy. Each takes a new incarnation before it sends anything, so the range reports a possible loss.
- **A corrupt last sector after a crash.** One run ends at that marker. In another a small batch follows, and the power fails before its own marker is written. Damage to the sector leaves
  the same bytes in both, so the node takes a new incarnation. Only a second sync per batch would tell them apart.

The tests of the last two expected a value without `accept-loss`, and were expected to fail. They now require the saved value or a refusal until the owner accepts a reported loss.

## Review

A model that did not write this reviewed it, and ran three process tests against a build in which no start is unverified.

| Test | With that build | Change |
|---|---|---|
| `test_old_disks_skip_check_after_move` | Passed, because the helpers that had verified the two nodes held receipts which proved the rollback | The helpers run from earlier directories. It now fails 3 of 3 |
| `test_pre_upgrade_images_lose_write` | Its set-up stalled, because the helpers stopped before the writer's term had started. Only the verification's delay had prevented that | The set-up saves a value first. It now fails 3 of 3 |
| `test_second_restart_forgets_old_disk` | Passes, because a restored node finds a proof of its rollback. Two other set-ups did not hide that | None. The scenario `open_shard_after_second_restart` fails 6 of 6 without the rule |

Returning the helpers' current directories beside running peers failed 2 of 10 runs, probably because those peers remembered the log positions of the temporary ones.
Both tests now discard everything that the nodes store in that phase.

"Quota exceeded" still came within a second after a restart of the owner or of the pool, also with one lab down. In 32 runs of `dev up`, no shard was still catching up when it returned.
