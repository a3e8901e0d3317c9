# When a revocation is confirmed

## Problem

`user revoke` succeeded once a quorum of labs held the change, but only the owner's nodes enforce it. Two scripts showed the gap: a revoked user purged a value
behind a partition, and a writer with one reachable neighbour saved a later value under a revoked data key. The writer's check covered only private values,
had no expiry while any message arrived, and its three labs did not have to intersect the quorum.

## Options

| Option | Result |
|---|---|
| Require every node of the lab | Rejected as the only rule. A lab whose node is down or destroyed could revoke nobody. It is the fast path, and the rule before level 6 |
| A lease from enough labs to intersect the quorum | Rejected. With 60 labs, each node would poll about 30, and "three replicas and the running writer" could no longer write |
| The replicas' lease | Rejected. A revocation would wait 11 minutes |
| Treat a refused connection as a stopped node | Rejected. A firewall gives the same answer |
| Replicas refuse a revoked author or data key | Rejected. They cannot tell a commit from before the revocation from a later one, and a refused commit stalls its term |
| The writer asks three replicas per shard; the command informs four of each and waits | Chosen |

The choice is forced: if a writer and three replicas can save a write, a confirmation must reach that writer or one honest replica among any three.

## Details

- An answer is dated by its request, with an id. The old reply had none, so one that a partition had delayed counted as new. That needs a message of level 6.
- The first idea required a current check when the commit is signed. A round trip above the period would then stop the shard. The rule compares with the write's
  arrival instead: a request that follows the write covers it, however late the answer is.
- A voluntary seal needs the check too, and the command lists the shards again after its wait. Otherwise a shard could move to replicas that the command did not inform.
- A node's own queued write is refused once, if a revocation arrives while it waits. The job that sent it then checks its submitter before it repeats the write.
- A renewal leaves with a replica's deferred batch, so that it causes no further sync. That was the first guess for a failure of `defer_commits_to_spare_replicas`, and wrong.
  The new messages had only changed the seed's first latency sample, to 66.4 ms. The selection of deferred replicas put a boundary 15 ms above it, in the middle of the
  later samples of 80.9 to 81.7 ms, and kept changing. It now also avoids the recent latency.
- The period of 5 s balances the command's wait against the renewals. Other values were not measured.

## Cost

- One request and one answer per replica node every 2.5 to 3.5 s, for a minute after a write. The first write after that takes a second round trip.
- With a node of the lab down, a revocation takes 5.5 s longer, and exits with 4 while any shard of the lab has two replicas down. In a large lab with a tenth of
  all nodes down, that is likely. The change still applies wherever it arrives.

## Not covered

- A retired node that keeps running behind a partition with three replicas. Counting retired nodes would make every later revocation of that lab depend on all its shards.
- A node that still runs 0.5.0, and is cut off from before the activation.
- A forced seal, which can replace replicas without three answers.
- A scheduler that has missed the revocation, and saves a file in a shared namespace through another node of its lab before gossip reaches it.

## Checks

`model/src/membership_checks.rs` has one lying replica, and finds a violation for each of five weaker rules. The scenarios are in `crates/jesper-sim/src/scenarios/revocations.rs`.
