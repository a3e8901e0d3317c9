# Retired replicas that keep running

## Problem

Four replicas in a partition are retired with `--force`, and the owner seals the shard and writes. A client that reaches only those four read the old value as current.
[The bug's entry](bugs/running-retired-replicas-serve-stale-value.md) proves that a rule must give up either the repair, or reads from four isolated replicas for ever. A model that
reviewed the design noted that no promise needs the second. So a replica's vote now needs a lease, and the forced seal outlasts it.

## How to renew a lease

A lease needs answers from more than half of the directory nodes, because a forced seal hears from half of them.

| Option | Result |
|---|---|
| Every node asks them, as a starting replica did | 3,000 nodes with 91 further peers each (calculated). Queries of that pattern raised a node's peers from 80 to 157, and its machines' packets by 44%, in a run of 3,000 nodes |
| Gossip carries the age of each lab's last confirmation | No new peers, but nothing can sign an age, so one lying neighbour renews every lease in its partition |
| Directory nodes compare a checksum of the whole membership, and vouch for their labs | One lab with conflicting node lists, or one that keeps changing its list, would stop other labs' replicas |
| **Directory nodes ask for their own lab's retired nodes, and pass on the remaining time** | Chosen. A lab already trusts its own nodes |

A directory node keeps asking the same majority, plus three nodes, because one lying lab could otherwise deny its other nodes a lease. Any other node asks the pool only
while all three directory nodes of its lab are silent. It does not when they answer without a lease: after a site's outage, all its nodes would then connect to every lab at once.

`jesper-sim --nodes-per-lab N`, 60 labs, one run each. The second load phase of 10 s contains a renewal, and the idle phase none:

| Nodes | Idle: messages/s per node, median and maximum | Peers | Load: messages/s | Peers |
|---|---|---|---|---|
| 300, of which 180 are directory nodes | 6.8, 15.0 | 20, 34 | 35.6, 58.9 | 107, 133 |
| 600 | 8.4, 42.6 | 24, 41 | 18.3, 93.6 | 28, 139 |

Only a directory node has the further 93 peers, with 2.5 messages a second on average (calculated), whatever the size of the labs. Any other node exchanges six messages within its lab
every 75 to 150 s. I did not run the same commit without leases, or 3,000 nodes. A forced seal's wait makes a scenario with the default period take 3 to 12 s of CPU time.

## The period

It is `repair_grace_ms`, between 15 s and 10 minutes. A new limit would have changed the id of every pool. Tests set that limit as low as 500 ms, which a busy machine
would miss. With 15 s, a renewal starts 11 s before the expiry. The upper bound keeps a pool with a grace period of days from waiting that long for a forced seal.

## What does not wait

- A forced seal after new disks alone, or with one retired replica. A node with a new incarnation has ended the old one itself, and one retired replica makes no read quorum with a liar and a former writer.

## Checks

`model/src/leases.rs` has 0.9 million states with three directory nodes and 41 million with four, and no violation. Each of its eight mutations violates it, such as dating an answer by its arrival.
The scenario `retire_running_replicas` fails on 6 of 6 seeds without the expiry, and on 6 of 6 without the wait.

## Review

A model that did not write this reviewed it. A lying directory node renews only its own lab's replicas, of which a shard has one. Both exceptions in the guarantees are real:

- By reading, retired nodes count in their own lists. Four of six one-node labs therefore renew each other's leases for ever. The bug's proof covers that case, because they are most of the pool that they know.
- Four retired replicas that restarted beside a node of the owner voted with their old counter after the seal, on 4 of 4 seeds of `restart_retired_replicas_beside_owner`. The next section removes that exception.

## A lease at every start

At first a process in its first period needed no lease if a node of the shard's owner answered, or if the shard had no commit. That let three restarted replicas and their writer serve without half of the pool.

| Option | Result |
|---|---|
| The owner's node stands in only while it has a lease itself | Its lease says nothing about another lab's retirements, and it can restart too |
| Store the lease across a restart | Needs a clock that survives a reboot, and wall clocks must not decide safety |
| **No exception** | Chosen. It deletes a state of each shard, a probe, and the clause for an empty shard, which had the same flaw: four retired replicas could prove a later write absent |

The cost: a replica that restarts while it is cut off from half of the directory nodes stops voting at once, instead of up to ten minutes later. The model never had the exception; its mutation `renew-by-owner` is this bug.

Every start now waits for the exchange, so a new process retries after 0.2 s instead of 1 s, with a doubling interval, and sends 16 requests per tick instead of two.
With 180 directory nodes that is 0.6 s instead of 4.7 s (calculated).

## One wait for shards with the same replicas

Random seed 136 and mass-loss seed 31082 of commit b2f8aabb did not converge. They had looked like two bugs, and their traces show one. The remaining replicas held an uncertified seal, so the forced seal, after its wait,
only certified that one. Its successors had the same retired replicas, and each started its own wait of 11 minutes.

The wait now belongs to the node and the set of replicas. `await_leases_once_for_uncertified_split` fails on 4 of 4 seeds if the successors ignore their parent's wait.
A wait per retired node would also cover other sets. It was not built: a witness states only how many replicas remain, not which, so its answer proves less for another set.
A successor with other replicas, or with another candidate, therefore still waits again.

## The wait starts at the retirement

About one mass-loss seed in 200 still waited twice: for the successor of an uncertified move, or on a second candidate. The wait was a timer of the candidate, although what it measures
is a fact about the directory nodes: for how long each has refused to renew. Each now records when its process learned of a retirement, and sends those ages beside its witness.
The candidate takes each node's lowest age among the shard's retired replicas, and waits until half of the nodes exceed 1.1 periods.

| Option | Result |
|---|---|
| A timer per retired node on the candidate | Covers moves, but neither a second candidate nor a restart |
| Ages in the signed witness | A new stored format, although only the candidate reads them |
| **Ages beside the witness** | Chosen. With all ages at zero, it is the earlier rule |

A liar gains nothing from a false age: it could already give a witness and keep renewing the lease. The model has the new rule, and its mutation `date-by-oldest-witness` violates it.
With zero ages, `await_leases_once_for_two_candidates` and `await_leases_once_for_uncertified_move` fail on 4 of 4 seeds. The earlier scenario had counted other labs' forced seals too.
A restart of half of the directory nodes still repeats the wait for a candidate that has not started it.

## Counting labs

Both majorities counted directory nodes, of which a lab has one to three. In a pool of 3, 3, 1, 1, 1, 1 and 1 nodes, five of the seven labs got no lease, and the simulator excused such runs.

| Option | Result |
|---|---|
| Any one directory node answers for its lab | Unsafe: another node of that lab can be the witness, while this one has missed the retirement |
| A majority of labs, each by a majority of its directory nodes | A third fewer requests, but a lab of two nodes would need both, for the lease or for the seal |
| Each lab has one weight, which its directory nodes share | Built and reverted. Both are majorities of one sum, so they share a node as before |

The weights passed the model, which has no retired directory nodes, but `restart_retired_replicas` then got a stale vote on 3 of 3 seeds. In its pool of 3, 1, 1, 1, 1, 1 and 1 nodes,
the four retired replicas are four of nine directory nodes but four of seven labs, so they renewed each other's leases. [The bug's first fix](bugs/retired-replicas-serve-stale-value.md) had rejected labs for that reason.

No rule serves both pools: five small labs that restart without the two large ones see the same messages as five retired replicas. A refusal is preferable to a stale value, so both majorities count directory nodes again.
