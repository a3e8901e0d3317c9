# The read barrier

Models wrote this change, its tests and this entry. No person has reviewed it.

## Problem

An owner and one replica could serve another lab a stale value without leaving evidence
([the bug](bugs/owner-and-accomplice-serve-stale-value.md)). The owner was the fourth member of the quorums that protect other labs
against the owner: two quorums of four among six can share only the two liars. There were two attacks, a false vote and a term start
on an old head.

## Options

The shares of shards are calculated for independent failures of 10% of the nodes.

| Option | Stale read without a fork | Shards that other labs cannot read |
|---|---|---|
| Keep the rules | Yes | 1.6% |
| Five receipts per write | No, and none with a fork | 1.6%, but 11% accept no writes |
| Four replicas for other labs' reads | Yes, by a term start | 8.1% |
| The same, and four promises per term | No | 8.1%, and up to half during a site's outage |
| A signed vote with the reader's nonce | Yes: the owner claims that it signed the write afterwards | 1.6% |
| **Four promises, and a nonce in a commit** | No | 1.6%, plus those whose writer restarts during the outage |

A signed statement orders nothing. A commit does, because it takes a counter: the write and the barrier are then in one log or are a fork.

## The model

`model/src/two_liars/` lets the owner sign any tree of heads, and four honest replicas accept them in any order. A stale read
must imply that honest replicas have receipted both sides of a fork. The argument held at the first attempt.

| Failovers | Changes | Other faults | States |
|---|---|---|---|
| 2 | a write | | 450,482 |
| 1 | two writes | | 503,573 |
| 2 | a write and a seal | | 18,959,405 |
| 2 | a write | a restart | 2,530,089 |
| 2 | a write | two permanently removed replicas | 7,271,825 |
| 1 | a write and a seal | a fork and a restart | 6,140,308 |

Each of nine mutations of the rules gives a violation, and a tenth shows that a fork does serve a stale value. The model treats
a certified seal as a write that no head of the parent holds, and a successor as a new shard. It has no forced seals and no old disks.
It also shows that the barrier's certificate alone proves freshness. The client still takes three votes, which carry fork evidence.

## Decisions

**The writer proves its vote.** The first design read the page at the barrier's head: one round trip to the writer, one for the
commit and one for the page, plus the wait for the commit clock. That exceeds three on any busy shard. Comparing tree roots saves the
third only on an idle shard. The writer has the tree, so it now proves that the range has no change after some sequence, with the proof
that change feeds use. The page that was requested at the start is then usually recent enough.
At 80 ms between all nodes, `measure_barrier_latency` requires under 168 ms on an idle shard, and under 240 ms with 100 puts and 333 reads a second.

**A barrier is its own commit, with the kind `Write`.** A nonce inside a write would change what `batch_root` means, and a new kind would
break other verifiers of proof files. The nonce root is hashed once more, or an owner could pass the root of invented records as a barrier
and get storage receipts for them.

**It follows the group's tick.** Any commit restarts the group's clock, so barriers at their own pace would have starved the group's
writes. A barrier that took turns with writes would have halved their rate. It now follows a tick's write at once.

**A budget, not only a rate.** Each head leaves 36 bytes in the log for ever, and counts 64 in the owner's load on a replica.
At 100 a second a reader would add 310 MB a day to a shard, and even at one a second 1.1 GB a year. A budget per lab and term that only the
owner's updates raise bounds the total. It cannot apply during an outage, when barriers are needed, but a reader does not control outages.
With one replica down a lab past its budget is only slowed, because a lying replica can answer the writer and refuse that lab's votes.

**Three promises still start a term if the other two replicas are permanently removed.** Otherwise two dead disks and a restart of the writer
would always end in a forced seal with a possible loss. That would not protect other labs either: a lying owner accepts its own loss.
The write is then hidden only if both of its honest holders are destroyed. So the owner's promise stays, for this case and for forced seals.
The condition is that every replica outside the supporters is removed. My first version counted the remaining supporters, which would have made
a stored term start invalid once one more replica was removed.

**Old term starts are recognized by their promises.** Accepting three promises "if certified" fails, because the certificate of a
tail is not durable: after an upgrade it may exist only on a client. Accepting them below a later valid term start is unsafe, because promises
support any head of a higher term. New promises have a new signature domain instead, so three old ones can only predate the upgrade.

## What else had relied on three promises

| Mechanism | Fault under the new rule | Change |
|---|---|---|
| The quorum check counted the last writer, and replicas that were catching up | A returning node deposed a working writer, and could not replace it | It counts four replicas that can promise |
| One replica's claim of a higher promise restarted the term after 10 s | With one replica down, a liar stopped the shard | The term restarts only if it can without the claimant, or is stalled anyway |
| A restarted full replica signed no promise | After a restart of the pool, two full replicas prevented the term that would purge their values | It promises with the head that it would have to reach, as it already voted |
| The preferred node redirected to the last head's signer | With a restarted writer, the two redirected to each other, and the error did not name the cause | Reports say whether their sender writes |
| A takeover request named a number of replicas, by five rules | | The receiver needs four, or three as the running writer |
| `status` counted a restarted writer | It reported a quorum | It needs the writer's term |

## Failures

- I assumed that a commit without mutations needs no space check, like a term start. In `read_through_barriers_on_full_disks`, 279 barriers
  used up a replica's reserve, and it could make nothing durable. Barriers now stop before the space for removals.
- My attacker for a new term also signed a barrier in the old one. That was a fork, and the resumption then dropped the write, which only two
  honest replicas held. So a fork can lose a write as well as hide it, and convicts the owner either way.
- Three replicas cannot certify a commit among themselves. If the writer restarts within a second of a write, that key is unreadable until a
  fourth replica returns. A new term used to hide this.
- The model of full replicas had never signed its first write, because only signed heads could be stored. A new mutation that it did not detect
  showed that. With the write, all rules hold, once also with three restarts; the test now uses two, because three took 137 s.
- A full replica's early promise would have verified its own log: a peer's log of a lower term counts as covered, on the assumption that the
  stored promise is no later than the log. A stored mark now disables that shortcut until the log is verified.
- That mark then stalled one random seed in 600: two replicas got space after an unused promise, could not replay the others' uncertified
  commits, and no longer promised because they were not full. A marked replica now keeps promising until it is verified.

## Review

A model that did not write this reviewed it.

- **Promises from before the upgrade still hide a write.** An owner and its accomplice keep two honest replicas' promises of release 0.4, go on writing in the
  old term, and use the promises later. With legacy signatures, `hide_write_with_new_term` served the stale value without a fork (2 of 2 seeds). Refusing such a term start
  would not help, because it may have been certified before the upgrade too. Any term with four new promises ends it, so the guarantee names that condition.
- **The early promise holds, by reading.** Its head is at or above the counter that would have verified the log, and an unverified replica adds no receipt. It has no branch, so it
  cannot decide a resumption. One gap needs a fork: two restarted full replicas that do not know it can name heads of the other branch, and so support a term on that one.
- Three rules had no test that failed without them. `promise_from_old_full_disk` now fails without the mark, and `send_barriers_to_full_replica` and
  `send_barriers_past_reserve` without the replicas' two limits. The mark is still not modelled, and the limit of 2,048 waiting requests is untested.
- `limit_probes_of_replaced_replica` failed in 3 of 24 seeds, for a reason outside the product. Its counter ignored other labs' shards, but not their successors,
  and balancing sometimes moved one during the count.
