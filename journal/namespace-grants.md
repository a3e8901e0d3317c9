# Sharing a private namespace with one lab

## The problem

A namespace was private or readable by all 60 labs. A model that tried release 0.4.1 as a researcher could share with one lab only by issuing a guest user,
whose secret file had to travel outside the pool, and who could run no job. Earlier changes to key rings had lost data or undone revocations when two copies of a lab
directory overlapped ([key-rotation](key-rotation.md), [ordered-lab-lists](ordered-lab-lists.md)), so the aim was to add no rule about ordering.

## Options

All were weighed by reading.

| Where a grant is stored | Result |
|---|---|
| A record of the owner | Needs no root key, but a writer cannot refuse an old data key by it, and a possible loss could undo a revocation |
| A new signed object, or a new field of the key ring | A second merge rule, beside the one for users, and a new encoding of a signed format |
| **A user without permissions, whose secret key is discarded** | Revocation by name across copies, revocation without a quorum, offline files and divergent rings all apply unchanged. No encoding changes. Chosen |

| Who receives the keys | Result |
|---|---|
| The other lab's root key | Its administrator would have to accept each grant and each generation |
| Its nodes, which serve them to its users | Later users would work at once, but every read would depend on one of those nodes, and each added node would have the same problem |
| **Its unrestricted users** | No request is added. A later user waits for the owner's next change. Chosen |

## What the review of the design found

- The other lab chooses the number of recipients. With 2,048 users and seven grants it could push the ring past 1 MiB, and so block the owner's revocations. Grants
  therefore get only the remaining space, the smallest first.
- A lab that holds an offline file can publish its ring without its list. The list then shows no grant, while the current key is shared. The next ring starts a generation
  whenever an earlier one has a recipient that it lacks, which also covers users whom the other lab has revoked.
- A client cannot tell a missing grant from an outdated membership. It refetches for every single record that it cannot decrypt, and at most once a second for listings.
