# Repair after replicas are gone for good

## Problem

The simulator found three states that I had excluded instead of fixed (`simulator.md`), and fault runs on real machines a fourth:

1. A fork splits the replicas two against two, and the fifth is gone. The shard never resumes.
2. The three replicas that certified a seal are destroyed. The other two hold an older state, but the successor cannot start.
3. A flipped bit in the last batch passes for a torn write. Recovery now repairs it (`storage.md`).
4. With all disks full, up to 5% of gets were refused, and about 30% of refused puts reported a timeout.

## A fork with a gone replica

No automatic rule is safe. If the gone replica held branch A, then A is saved; if it held B, then B is; and the other four
cannot tell these runs apart.

| Option | Result |
|---|---|
| Stay stopped | Safe, but permanent |
| Take the longer or the better-held branch | Loses a saved write: `--disable resume-without-loss`, and the model's `guess-branch` |
| Replay the other branch as new commits | Changes counters, so clients that saw it still refuse. Not built |
| **Count each gone replica as a holder of every branch. Resume if one branch remains; otherwise require `--force`** | Chosen. A certificate on any member decides it. `--force` passes the client's watermark, so it keeps what the owner saw saved |

Reading this code also showed that an ordinary forced seal took the highest counter even on a forked shard, and that
replicas truncated their logs before they checked its adopted head. A forced seal now cites that head, as a term start does.

## A lost base

| Option | Result |
|---|---|
| Extend the base's log, with an older tree | A client's watermark would verify while its counters go back, which violates P2 |
| Keep the parent's state until the successor's is copied | A replica that lags one commit at a split copies the whole shard again |
| Trust the replica's root of its half of the tree | One liar could make the owner sign forged records |
| **Branch the log at the older head, and keep a split proof per missed split** | Chosen. It costs one path of the tree, only on nodes that miss a seal. Clients that saw the lost head refuse |

I then added `--mass-loss`, which destroys any number of disks. It found more than the known case:

| Seed | Cause | Fix |
|---|---|---|
| 266 | All five replicas lost their disks in turn and had copied the shard again, but none had a vote | All nodes of the owner promise instead |
| 337 | A certificate with only the writer's receipt never formed | Certify also when no signature needs checking |
| 2 | Nobody remembered the old terms, so a new one was lower than terms that clients had seen | Skip 1,000 term numbers |
| 839 | All holders of a seal were destroyed, and the owner sealed the shard again before gossip reached it | Ask the directory nodes first. A partition can still hide the seal; that is a documented limit |
| 149 | A recovering replica waited for a certified head that no longer existed | Do not wait if values may be lost |
| 17803 | The last signer took an incarnation under a fast clock, and lost its disk before anyone recorded it | A node's promise under another incarnation excuses it |
| 674, 191 | A replica that missed a seal dropped saved commits, because their certificate had not reached it | The seal certifies the earlier heads of its term. Uncertified commits of earlier terms are still dropped |

Wrong guess: after seed 674 I narrowed the new checker to commits that the replica knew to be certified. Seed 191 then lost
a whole shard in the same way, so I fixed the system and removed that condition.

## What a review by another model found

| Finding | Fix |
|---|---|
| A lying owner alone could undo a saved write. Its term start adopted an invented head of a higher term, which every promise supports, and replicas truncated before the replay failed. No random fault signed such a commit | Validate every head from the divergence to the opening first. Checking only the adopted head misses the same attack through an anchor |
| With two replicas gone, the owner could name its own keys as their replacements | Three remaining replicas use an ordinary move. Fewer check the placement, and verifiers require known nodes |
| My first repair continued a range empty when no copy remained, so saved keys read as proven absent | It now waits for `jesper repair --force` |
| The simulated operator always used `--force`, so nothing required the default resumption to work | It forces only after a replica is lost |

Another 60,000 seeds found two stalls. My branch selection aimed at a head below a later term that two replicas held (seed
101775), and a replica without a vote complained about a node, although it could not approve the exclusion (135296).

Two runs of 100,000 seeds then found one bug each. Evidence with one id stopped different shards on different nodes, so the
id now covers the stopped range (23928). And comparing unlogged heads in pairs produced 60 items for one term, which
displaced another term's evidence (42588).

## A second seal of an old shard

Every replica retires in the end. A forced seal of such a shard then needed only the owner's receipt, so the owner could give
new clients a second lineage with any contents.

| Option | Result |
|---|---|
| Never force a seal without a replica | A range that lost all five can never continue |
| Ask the five replicas' labs | They may have left the pool |
| Any three directory nodes | The owner picks them, or waits for three with new disks |
| **Directory nodes of half of the founders, within 10 minutes** | Chosen. The candidate already asked them all; now they sign. About 5 KB at 60 labs, only in seals without a quorum |

A witness also signs how many replicas remain. Otherwise the owner could collect witnesses before the real seal and use them later.

## Model

`model/src/forced_seals/` has five honest replicas, of which up to four are destroyed. It omits liars, the owner's index,
and the case with no remaining replica.

| States, all without a violation | No fork | Fork | Fork and `--force` |
|---|---|---|---|
| One failover (in CI) | 31,444 | 197,781 | 206,603 |
| Two failovers | 7,138,511 | 50,954,882 | 53,364,052 |

Each of seven mutations causes a violation.

With two failovers it found a hole in the old rule that 100,000 seeds had missed: three replicas promise a high term and are
destroyed, the others certify a forced seal in a lower term, and the delayed term start then replaces that seal. A replica
now rejects a term whose supporters are all missing from its forced seal.

Two of the first violations were mistakes in the model. It ordered losses by term instead of by time. And its progress
check let gone replicas promise, which showed only because the mutation `resume-only-with-five` went undetected.

## Jobs after a loss

I had documented that a requester's nodes need a restart after a forced seal. A test showed something worse: the node
answered a repeated task with the lost receipt from memory. Nodes now clear that table and their own lab's watermarks.

## Full disks

Members reached their limits at different commits. A commit with three holders can neither be certified nor ruled out,
because a liar may be the fourth, so reads of its keys were refused.

| Option | Result |
|---|---|
| Leave unsynced commits out of read votes | Safe, but does not help a commit that three members synced. Not built |
| Full replicas always use their reserve | The writer keeps saving until the reserves are gone too |
| **Replicas report full disks, the writer stops admitting values, and only uncertified commits use the reserve** | Chosen |
