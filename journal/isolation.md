# Isolation between labs

A review showed that one lab could make another lab's store unreadable, stop another owner's writes for 62 s with 1,200 history
reads, fill an honest owner's limit on every node, and keep a node from learning a revocation. The simulator had missed all four,
because its lying lab only corrupted messages that an honest core would have sent.

## Invented ancestor states

| Option | Result |
|---|---|
| Require a log path from the ancestor's head to the seal | Not possible: the holder lacks the later heads, which is why it has only the ancestor's state |
| Limit split proofs when they are decoded | Format 1 disks can hold padded targets and must open, so verification rejects the padding instead |
| Take no state transfer from the owner's lab | Chosen. That lab keeps no settled values, so no honest transfer is lost, and one liar cannot invent a state |
| Validate every imported header | Chosen too, for two liars. Besides the key, it covers a sequence past the head, which panicked the next read vote, and charges below the stored size |

## Walks of version chains

| Option | Result |
|---|---|
| A depth limit | Rejected: a key with one update a second has 2.6 million versions in a 30-day retention period, and could never be expired |
| Skip pointers in stored records | Not built: a transfer delivers the newest link first, so their targets do not exist yet, and format 1 records have none |
| Check an expiry's `byte_count` in the background | Rejected: a commit's validity would differ between replicas, and the owner could understate its usage |
| Steps of `step_bytes`, with progress that the caller owns | Chosen. In a shared cache, a liar could evict an honest walk's progress |

On six nodes of a debug build, with 100,000 versions and 1,200 history reads in flight, another lab's put took 88 ms (one run).
With db20a57 the same test fails, because that put is refused. One such read alone takes 287 ms.

## Charging work

The admission control knows only an input's size, and admits about 570 reads in a round before any of them has run. The core must
therefore enforce shares itself. Thread time would cover every handler, but it charges a preempted node's honest input and is not
deterministic. The core counts operations instead. Its constants are estimates, and the cost on the put path was not measured.

Reading the other handlers found more of the same kind:

| Input | Cost before |
|---|---|
| An audit challenge | 64 × 65,536 link reads |
| A get of a key with many amendments | One read for each |
| A fetch | The whole tail, up to 192 MiB |
| A frame of one-byte audit answers | About 4 GB when decoded |
| Sizes of unknown shards | 1,024 unverified proofs of any length |
| Lineage requests and waiting reads | One limit for all labs |
| A real head with a false body | Cancelled the receiver's state transfer |
| Connections | 32 MiB each, and any number |

## The simulator's arbitrary lab

One generator per message type would miss every type that is added later. The lab instead decodes values from a random source
that selects bytes by the size of each read, and then signs what it can.

It found no further fault in its first 2,000 seeds. Its first failures were errors of the checker: a conditional write can end with
an unknown outcome without any liar, the lab may move its own replica to another lab, and an honest lab may balance its own. The first check of copies looked only at the first
shard's id, which such a move replaces, so it exposed the disabled invitation rule in only 2 of 40 seeds. It now does in 8 of 40.
