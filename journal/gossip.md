# Gossip and quota accounting

## Problem

Evidence must reach every lab of a 3,000-node pool within seconds, also with 10% of the nodes or six labs down, and no
node may talk to all others on a timer. Every replica also needs each owner's total size, which changes 50,000 times a
second, from sources that may lie.

## Topology

| Option | Result |
|---|---|
| Link the labs through their three directory nodes | Not built. With 10% of nodes down, all three of one lab are down with probability 0.001, so 6% of outages cut off one of 60 labs |
| Push to random peers | Not built. Each push needs a new TLS handshake, and a node's connections grow towards the pool's size |
| Neighbours on k hash-ordered rings | Chosen. Both ends compute the same links from the membership, with no negotiation |

A throwaway graph model of 3,000 nodes on random rings, with 300 down, gave this in 200 trials per row:

| Rings | Neighbours | Trials in which a flood missed a running node | Most missed | Most hops |
|---|---|---|---|---|
| 1 | 2 | 200 | 2,699 | 59 |
| 2 | 4 | 39 | 3 | 12 |
| 3 | 6 | 1 | 1 | 8 |

Membership and evidence use three rings; eight hops take a third of a second at an 80 ms round trip. The test
`flood_reaches_3000_nodes_in_few_hops_with_a_tenth_or_six_labs_down` checks the real overlay. Successions and sizes use two
rings, because a late route costs only a redirect. What a flood misses is repaired by one checksum exchange a second, and
a silent neighbour is supplemented by the next node on its ring.

A lab can mine node keys to surround one chosen node on all three rings. That delays what this node learns, but not what
the other nodes of its lab learn, and checksums also travel inside each lab.

## Shard sizes

| Option | Result |
|---|---|
| The writer reports a number | The owner gains by lying |
| The median of three replicas' signed numbers | Not built. Three floods per change, and two liars decide it |
| A certified head with the proof of its root's byte count | Chosen. One report from anyone suffices |

The first plan was a report per changed shard and second. By estimate that is 2,000 certificates a second at about 150 µs
each, or 30% of a core on each of 180 directory nodes. Now a member reports at once only when the change exceeds the shard's
share of 1/64 of the base quota, or when an owner that may be over its quota frees space. Smaller changes share 4 reports a
second across the whole pool, so small pools see exact totals within seconds and large pools pay no more. The first rate, 16,
still took 0.15 to 0.47 cores for the 120 directory nodes of the main job.

Other nodes take totals from their own lab's directory nodes without proof, because a lab is the unit of trust. They poll
instead of being pushed to: ordering pushed totals from three sources would have needed clocks.
