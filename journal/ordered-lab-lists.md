# Ordering the changes of a lab's list

## Problem

Whole lists competed by version, and any copy of a lab directory could sign a higher one and send it to two labs. Models acting as testers
showed twelve failures: a confirmed weight was replaced, a revoked user kept a key, a re-added user lost hers, two removals left five labs,
and replaced root keys removed a lab. A model acting as reviewer guessed 5% per pool-year for the list failures, and below 0.1% for the root keys.

Each earlier fix added a case to the commands: a merge of tied lists, a check that the change had survived, a quorum for some changes
only, eight attempts. [Two attempts](bugs/disjoint-commands.md) at a quorum failed. One exempted retirements, which carried a competing list.
The other raised a version that nobody had granted.

## Options

Both are in `model/src/lab_lists/`, with three commands from any copies, lost messages, commands that stop after any step, and one lying lab of four.
The choice was made by reasoning about the code that each leaves, and the models were written beside the implementation, not before it.

| | Fencing token (chosen) | Signed operations with parent hashes |
|---|---|---|
| Model | No violation in 7,949,850 states, over all 20 selections of commands | No loss and no missed revocation in 146,428 states. Two rotations give one root key two successors |
| Mutations that fail | 7 of 7 | 2 of 2 |
| Signed formats | Unchanged | A new object, and a migration. Node proofs, admissions and proof files still need signed whole lists |
| Nodes | One durable entry per lab | A merge for every field, beside the old rules for stored lists |
| Key rings | Diverge only after an interrupted command | Only the root key can build one, so concurrent changes still need a merging command |
| Rotations, admissions, removals, unique names | The same reservation | Cannot be merged, so they need the reservation as well |
| During an outage | Only revocations and retirements | Every change except those |

The operations are safe for what they cover, and more available. But they would have come on top of the token, not instead of it.
Their implementation was not written, so there is no line count for it.

## What the plain token misses

Each of these is a mutation of the model.

| First idea | Counterexample | Rule |
|---|---|---|
| The lock is the token | An offline file cannot sign a granted version, and every failed command would outrank it | The lock stays advisory. A version is reserved only just before signing |
| Read, then reserve | Another command is confirmed in between | The request names its base, and a node with a later list refuses |
| Send the signed list as the request | A lying lab spreads a list whose reservation failed | An online command signs after its quorum |
| A higher version always wins | An interrupted rotation outranks every later list under the old key | A reserved rotation blocks other root keys. The directory that holds the new key resumes it, and `--discard-rotation` abandons it |
| A retirement without a quorum signs its base's version | It ties with the base, and nodes ignore the version of the first list | Three step sizes: 1, 10,000 and 100,000,000. Nodes' merge rules did not change |
| One node counts for its lab | Both sides of a partition have a quorum | Most directory nodes, with the first as a tie-break. Otherwise a lab with two nodes would need both |

Full Paxos, in which a list takes effect only once it is chosen, was considered first. Nodes apply any list with a valid signature, so a lying
acceptor could still spread an unchosen one. Preventing that needs a quorum's signatures on every list, which each command would verify for 60 labs.

The first model had gossip as an action, and did not finish in two minutes on a loaded machine. Gossip only makes nodes refuse more, so the property
now covers every list that a node could receive instead.

## Replaced root keys

A node knows whether a signer is replaced, but not whether it was when it signed. From a client, it now refuses a certificate that needs a replaced key.
From peers, it takes such a certificate, or a rotation, once five labs report it, and it asks five labs per second until then.

| Threshold | Result |
|---|---|
| Two labs, one more than a liar | Two nodes that missed the rotations accept a thief's removal, and the current nodes take it from them |
| A quorum, 31 of 60 | Each node's requests would grow with the pool |
| Five, or a quorum minus one (chosen) | The thief needs outdated nodes in five labs |

A writer that holds back its own lab's rotation would also miss the key ring behind it. Labs that report one therefore do not count for its membership check.

## Old files

A `lab.toml` of version 2 does not show which key an unpublished generation revokes. The migration guessed that it was every name, which removed a
re-added user. The same bytes can also mean a real revocation, so it now migrates only what is certain, and otherwise refuses and names the users.

## Result

The merge of tied lists, the check that a change had survived, and the rules for which change needs how many labs are gone. The code still grew:
the commands, the admin crate and the client gained 690 lines and lost 550, and nodes and types gained 448 and lost 41. One client-side merge stays, that of key rings.

The first version did not release the membership lock after a rotation, because the lock's client had only the old root key. Every test passed, but
one with 40 rotations took 10 s for each. `a_rotation_releases_the_membership_lock` now covers it.

## Review

A model that did not write this reviewed it, and ran the documented commands on a pool that 0.4 had founded.

| Finding | Result |
|---|---|
| A node with an empty or old disk had forgotten its reservations until the lab's next change. Disks that were replaced days apart added up, so an interrupted command could undo a confirmed one without a liar | After each start, a node fetches the lists and pending reservations of up to five labs before it votes. `publish_after_disk_replacements` and `reserve_before_recovery` fail in 4 of 4 seeds without that, and pass 100 with it |
| `pool publish` sent an outdated file to every lab, in its request for the lock, before it refused the file. That gave a lying lab what it needs to replace an offline change | It checks the file and the quorum first, for one more round trip |
| The error that names `--after-version` repeated any version that one lab reported, also one that the option refuses | It has the bound of the online command |
| A lying lab's invented rotation hid the real one from the directory that could resume it | The command tries each reported rotation |
| A reserved certificate that is lost, or two that divide the labs, block all others, and the documents named no way out | `--without-quorum` ends that. An expiry would let a paused command publish a second removal |

The recovery had three options. Asking a quorum makes each start's traffic grow with the pool. Gossiping reservations like lists never converges,
because one that only a single lab reports can be a lie. Asking five labs once costs a directory node five small requests per start. Adopting a reservation
only makes a node refuse more, so the model is unchanged. The first version counted the reports against the quorum after the change, so the
first `node add` after the loss of most labs failed in 20 of 32 runs.

## What remains

- Nothing orders files that are signed offline. A lying lab that holds one from an outdated copy can replace the changes that were signed offline, or
  before 0.5.0, since the last online change that the copy knew. A parent hash in the signed list would let nodes refuse it, at the cost of a new signed format.
- A node recovers a reservation only if two of the labs that it asks hold it, and a list if one does. Otherwise it counts as the lying lab until the next change.
- A retirement without a quorum shrinks the quorum. If those nodes were only down, they can hold a change that the others lack.
