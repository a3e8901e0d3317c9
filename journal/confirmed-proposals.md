# Certificates that nodes vote on

## Problem

At 0.5.0 a certificate was the sponsors' signatures and nothing else. The order, the six-lab rule and the amendment's number were checked by the publishing command,
which also sent the certificate to every lab before those checks. Models that tested 0.5.0 showed that one lab could make a refused removal or amendment take effect by restarting its node.

## Options

| Option | Result |
|---|---|
| Nodes check the conditions when they apply a certificate | Not enough. A node that missed the first of two removals accepts the second, and then each side refuses the other's for good. The model's mutation `AcceptSponsorsAlone` has that trace |
| Sponsors sign the predecessor | The same split, because two certificates can name one predecessor. It also voids every other pending certificate at each publication, and signing takes days |
| The certificate carries a quorum's signed votes | A later verifier cannot check them: the quorum and each lab's voting nodes follow from node lists, which have no order relative to certificates |
| **Votes, and then confirmations by nodes that have seen a quorum of them** | Chosen. The quorum is checked when it is known. The certificate keeps two to five confirmations, of 117 bytes each for a lab's first nodes. Certificates still merge in any order, so the digest of level 5 stays |
| Rounds and locks as in PBFT, so that split votes resolve themselves | Not built. It needs a third phase, and nodes that store and hand out an unfinished proposal. Votes split only if two holders of complete files ignore the lock, and sponsors can override a reservation |

## Decisions within it

- **The override is signed by the sponsors.** The first plan kept `pool publish --without-quorum` for any file. Any holder could then skip the votes with one honest node that is cut off, which is the bug again.
  Such a proposal also names the hash of the decisions before it, so a refused one never becomes valid later.
- **A publication key.** Nodes cannot check the remaining copies of other nodes' shards, so that check stays in the command. If it fails on a retry, the nodes have already seen the signatures.
  The sponsors therefore sign a public key whose secret is only in the file, and a request for votes needs its signature on the caller's lab.
- **Another signature domain.** Otherwise a level 6 proposal is also a level 5 certificate for a node or verifier that has missed the activation.
- **No expiry.** The manual tells the publisher of a refused removal to admit a lab or wait for a repair, and then to publish the same file.

## Erasures

A first design asked a quorum for extensions directly before the erasure. A node that pauses after the answers still erases after a confirmed extension.
Instead a directory node either approves the end of a period or votes for its extension, durably, so the two quorums exclude each other without any timing.

## Checks and costs

The model `pool_decisions` has 54,762 states, and 327,692 when a decision removes a voter; each of its five mutations is detected. `erasures` has 1,443 states and three mutations.

A publication takes two more round trips to the directory nodes. An erasure waits for a quorum of labs, and for level 6. A client of 0.5.0 cannot read the membership once a level 6 certificate exists.

## What remains

- A member that holds a complete file can publish it with `--force` while its other conditions hold.
- Two labs' node keys and the sponsors' signatures together forge the order. Nodes and verifiers discount the keys that they know as retired.
- A pool at level 5 has only the commands' checks.
