# Refusing a range after a possible loss

## Problem

After a forced seal, a client without a watermark got the older state and proofs that saved keys were absent. Only
`jesper status` said so. With the refusal disabled, the new checker fails 9 of the first 100 `--mass-loss` seeds.

## Who refuses

| Option | Result |
|---|---|
| Replicas withhold their votes | A vote names a range, not the kind of read, so it cannot exempt a get and refuse a history. Not built |
| **The client, from the lineage** | Chosen. It verifies the lineage anyway, so no node can hide a loss, and seals of the first release need no migration. A read costs one more branch |

A write names its shard, so a conditional write cannot slip into a successor that its client has not checked.

## Where the acceptance is

| Option | Result |
|---|---|
| A record in a reserved namespace | Every new client would read a second shard for ever, and an owner at its quota could neither accept nor purge. Not built |
| A new signed statement, spread by gossip | A new stored type, and a client that lacks it cannot tell whom to ask. Not built |
| **A seal with the same range and replicas** | Chosen. Replicas of the first release approve no such plan, so no old lineage has one, and no encoding changes. Redirects deliver it |

Two nodes can hold different certificates of one seal, a quorum's and a forced seal's, and so disagree on whether there was
a loss. Replicas therefore approve any acceptance that does not directly follow another, and the command takes the refusal's id.

## When no person is needed

A seal cites no report of the writer, so the writer counts as a holder. The cases that remain are few:

| Reports | Holders of another head, at most | Result |
|---|---|---|
| Two or fewer | 3 gone, writer | Possible loss, even if nothing was lost |
| Three, with the writer gone | 2 gone, writer, liar | Possible loss: `hide_write_of_three_gone_members` |
| Three that never promised a term | An honest writer had no term; a lying one has 2 gone | Lossless |
| Three or four after a fork, with one possible branch | The writer is the liar | Lossless |

In 300 `--mass-loss` seeds, 1,632 forced seals in all labs lost 72 saved writes, and the writing labs needed 380 acceptances.

## Model

`model/src/possible_loss/` follows one key through a lineage. It has one commit per branch and no failovers, which the
forced seal model covers. Each of seven mutations causes a violation.

| States, all without a violation | Lying replica | Lying writer |
|---|---|---|
| Three seals (in CI) | 182,076 | 391,260 |
| Four seals | 999,904 | 1,807,840 |

## Wrong guesses

| Guess | What showed it | Fix |
|---|---|---|
| `seal.forced` marks every loss | Reading: a forced seal can certify an earlier ordinary one, and `status` missed that | Such a succession always counts. A term start after both would hide it again, so with three replicas or fewer the owner repeats the forced seal. A lineage of the first release with that sequence cannot be told from two failovers |
| A retried write can use the ordinary read | An existing test: a write that survived was reported as unknown | Only the conflict depends on the loss |
| A tally can recount at the forced seal | Its count fell from 150 to 0 until the acceptance, which would cost innocent workers their tiers | It recounts at the acceptance |
| A put depends on nothing | Reading: it reads its namespace, and a large one created its marker conditionally | A visibility never changes, and a marker's id is random |

## Two certified histories

Nodes ignored a second seal, and their checksums covered only the sealed shard's id, so the sides never noticed each other.
Stopping both sides would let one lab stop a repaired range by replaying a forgotten seal. The side with the later possible
loss therefore continues, behind its refusal. The stop for diverging heads lasted only until a restart or a split, and did not cover
histories and tallies. Both stops are now stored.

Retired replicas that start again are a third case. Their peers rejected their connections, so they never learned of the seal,
and four of them were a quorum for new clients. A rejection now sends the node its lab's signed list.
