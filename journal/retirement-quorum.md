# Retirements while most directory nodes do not respond

## Problem

Four of six one-node labs were cut off and kept running. Their labs retired them with `--force` on the other side, which then forced a seal and saved a new value.
The four were a majority of their own, outdated lists, so they [renewed each other's leases](bugs/retired-replicas-renew-leases.md) and served the old one.

## No rule on messages alone can fix it

Take three runs. In the first, two labs are down, and the four must keep serving. In the second, the four are destroyed and retired, and the two must recover the pool.
In the third, both happen across a partition. The four receive the same messages in the first and the third run, and the two in the second and the third. So both sides serve.
Clocks do not help, because neither outage has a bound. The only input that can differ is what the operator states, and `--force` stated the same for one destroyed node and for this case.

## Options

| Option | Result |
|---|---|
| A forced seal counts retired directory nodes too | The pool never recovers from the loss of most labs |
| A lease needs more than a majority | The same run with a smaller minority, and fewer tolerated outages |
| A flag whenever the quorum of labs is missing | By reading, the wrong count: leases count directory nodes, and eight small labs of twelve are a quorum beside a majority of directory nodes |
| Half of the directory nodes that remain after the retirement | Violates the model (`count-remaining-nodes`) |
| A flag only for the retirement that makes the minority a half | By reading, a node that changes sides later does the same without any command |
| A flag whenever fewer than half of the directory nodes respond | Built first, and safe. But a lab whose node is stolen during an outage could revoke it only by stating that it is switched off |
| **The same, but one lab is exempt** | Chosen. A shard has one replica per lab, and one retired replica forms no read quorum. The lab must keep a node, and later checks count its retired ones as silent. Without that count, or with an exemption for every lab, the model fails |

A list that is published without a quorum has a version that is no multiple of 10,000, so later commands recognize the exempt lab without a new format.
Nodes cannot apply the rule: they do not know who else has responded. A lab that skips it gains nothing that its lying node could not do.

## Checks

`model/src/retirements.rs` has six nodes and three changes. Its three layouts of labs have 0.8, 1.5 and 1.6 million states, and no violation. Each of its seven mutations has one.
Two scenarios test the boundary in pools of eight and nine nodes. In `retire_isolated_half` the rule accepts, and the four retired replicas refuse votes after the seal.
In `refuse_retirement_of_isolated_majority` one more node is isolated, the rule refuses, and the replicas still have leases three periods later.

## What stays open

| Case | Known from |
|---|---|
| An operator passes `--without-quorum` for running nodes | `test_retired_replicas_renew_leases`, and the model |
| A quorum of small labs, with fewer than half of the directory nodes, first adds nodes until it has half | The model |
| A node answers requests for leases, but never passes on the lists that it knows | The model |
| The partition starts between the check and the publication, or several labs claim the exemption at the same time | Reading |
| A lying lab answers both sides, or sponsors remove the running labs with `--without-quorum` | Reading |
