# Membership without agreement

## Problem

Labs change their nodes and keys with no consensus protocol. All nodes must reach the same view in any delivery order, old
certificates and evidence must stay verifiable, and a lab may lie about its own past.

## Merging node lists

| Option | Result |
|---|---|
| The highest version wins | A lab signs a fork with one node and drops that node from its next list. New verifiers then reject the evidence |
| Reject a list that omits a known node | A peer that missed the earlier list accepts it, and the two peers never agree again |
| Keep an old list while it is the only proof of a node or a retirement | Chosen. The test delivers contradictory lists in 50 orders and gets one digest |

The first idea was to treat an omitted node as retired. A lab that restores a backup of its directory omits nodes by
accident, and retirement is irreversible and permits forced seals. An omitted node is therefore draining. The commands also
fetch the published list before they sign, so a restored backup does not undo a revocation.

Two cases depend on the order of arrival: two different rotations signed by one root key, and a lab that exceeds the bound
of eight contradictory lists. The first one seen stays. Both need a stolen or hostile root key, and the remedy is removal.

## User keys

Certificates that a user presents would need a revocation list that only grows, and reissuing after each root rotation.
Users are entries of the node list instead: revocation is omission, and each request is checked against the current list.
The cost is that issuing a key needs a publication, and that the pool sees user names.

## Placement

The weighted rendezvous score `-ln(u) / weight` uses the `libm` crate, because platform logarithms can differ in the last
bit and replicas check each other's placement. A golden test pins 1,000 placements.

## The format of `pool.toml`

Every command and node parses all founding nodes. The first format had a TOML table per node. Opening a lab directory of a
3,000-node pool (`jesper user list`, development build, busy shared machine, three alternating means of ten runs):

| Format | File | Time | Peak memory |
|---|---|---|---|
| A table per node | 576 KB | 55, 64, 62 ms | 20 MB |
| One string per node (chosen) | 384 KB | 36, 42, 52 ms | 11 MB |

A binary format was not tried: founders must be able to read what they agree to.

The remaining profile was flat (release build, 69 M instructions): 40% TOML parsing, 36% rechecking the id and the founders'
placement, 14% building the membership. Clients therefore cache the checked config in their state directory. A cache keyed
only by the file's hash would let whoever can write that directory replace the trust root, so it carries a MAC under the
client's key. Loading the same pool (`jesper verify` of a file that is no proof, development build, busy shared machine):

| Source | Instructions | CPU time, three alternating means of ten runs |
|---|---|---|
| `pool.toml` | 86 M | 24, 19, 22 ms |
| The cache | 24 M (90 M for the run that writes it) | 9, 14, 10 ms |

Membership updates are still verified by every command.

## Ports of development pools

A port that was free at creation can be taken by another pool while its node is stopped, which fault tests do constantly.
Each pool gets a random address in 127.0.0.0/8 and ports below the ephemeral range.
