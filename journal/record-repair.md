# A corrupt header, and an interrupted transfer

## Problem

One corrupt record header quarantined the node: 670 GB to copy, a new incarnation, and a seal for each of its shards.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| Drop the shard and copy it again | The node forgets commits that it has receipted, so it needs a new incarnation, which covers all shards |
| Import a second copy beside the first | Up to 16 GiB for one header, while the shard takes no commit, and a new rule for keeping the tail |
| **Fetch the link by its hash** | No tree, head or promise changes, so no quorum argument is involved |

The difficulty is that an entry also holds two local positions, which no peer knows. If they have survived, the entry's checksum confirms them.
Otherwise the older versions are copied too. Their old copies then leak, as they would with either other option, because only a scan of the whole log could find them.

Passing the key to every read would have touched each caller. A table of 2,039 recently read successors, and otherwise a search of the leaves, finds it instead.

A purge can be the commit that discovers the damage. The peers have then removed the value, and the node cannot replay the purge without
the header. So the first link is accepted without its value, and requested again if the value turns out to be retained.

A restart cannot skip a record that it must replay, because the tree needs its key and hash. It corrects one flipped bit, and otherwise quarantines as before.
That part of the log is about 2 GB of a full node.

## Resuming

Continuing the same export needs the same source and its pinned tree, and a lost source is the usual cause. The receiver instead names the key ranges that it has,
each with its sequence, and any source sends the changes since then. The final comparison of the tree root and the log root covers the mixture.
