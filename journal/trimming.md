# Trimming of expired history

## The problem

A tester, which was a model, measured what an expired update keeps for good: 290 bytes of quota, 229 bytes on each replica's disk, and a 16-byte entry of a
packed segment's extent map in each replica's memory. The busiest lab would fill its quota in 32 days, and no purge helped.

## Design

`Operation::Trim` writes an amendment with a `TrimPoint { first_version, chain_bytes, timestamp }`, which all later headers repeat. The last two fields are those of the newest
trimmed link. Members free the links below `first_version`, and the key's charge falls by `chain_bytes`. Leaves, head hashes, terms and seals stay.

| Invariant | Enforced by |
|---|---|
| Only removed versions are trimmed, and the point only rises | The derivation of the header, and the validation of transfers |
| The point is true, so a lab cannot lower its charge by more than it frees | Each replica compares it with its own link |
| Old proofs, snapshots and exports verify | They are self-contained, and a header without a point keeps its encoding and hash |
| A fork below the point convicts | Evidence needs only head hashes and term heads |
| A history ends early only at the first version of its proved latest header | The client |
| A trimmed version is not absent | The object layer, from that header |
| A retry applies at most once | See below |
| A task counts at most once | Reserved namespaces cannot be trimmed. Work receipts and the histories from which old job ids are derived are in those |
| Only retention or a purge trims | Only those remove versions, and a trim needs the permissions of an expiry |

### Retries

The first design answered every id at or before the point's timestamp with "outcome unknown". That is safe, but after all clocks had been a year ahead for
ten minutes, the key would refuse every write for a year. A writer already handles missing links: it answers with a conflict, and the client searches a proved history
and repeats the request with the counter up to which it has searched. A trimmed chain uses that path, and the client decides:

| The id is at or before the point's timestamp, and | The client |
|---|---|
| An earlier search covered the trimmed links | Continues |
| This call created the id, and no attempt of it is open | Continues, because nothing can have applied it |
| The write is the cancellation of an upload | Continues, because it changes no value |
| Otherwise | Reports an unknown outcome |

A trim is valid only if its own id is ten minutes later than the point, so under correct clocks only ids that writers refuse anyway reach that table.

### Uploads and chunks

The history decides whether an upload has saved its manifest. If that link were trimmed while the marker exists, a repeated completion would save the manifest again, without
its chunks. The collector therefore lists the markers after it has read the history, and keeps every link that is not older than an id that they name.

Only a removed version's header leads to the chunks that an interrupted expiry has left. The collector purges those before it trims.

### Where a chain ends on the disk

| Option | Verdict |
|---|---|
| A checkpointed set of the positions at which chains start, which every read of a record consults | Rejected. It costs memory per trimmed key, 36 MB of checkpoint on a mean node, and a lookup on the path of every overwrite |
| Writing the oldest retained record again | Rejected. Its successor points to it, and so on up to the latest |
| **Every walk stops at the `first_version` of the header from which it started** | Chosen. It has no state. A walk that missed the rule would read a freed position, which counts as a corrupt record, so the tests require that no read fails |

`_chunks` is not trimmed either: a chunk has two links, and a trim adds a third to free one.

## Result

`benchmarks/history.py BINARY overwrites --minutes 26 --rate 500`: 1,000 keys with Zipf weights, values of 256 bytes, a retention of 10 s. It is one **shortened** run, on a
machine with a load average of 100 to 200. Memory and disk are sums over six nodes.

| Minute | Updates | Quota, MB | Memory, MB | Disk, MB |
|---|---|---|---|---|
| 11, after a pass | 330,000 | 106 | 116 | 669 |
| 14 | 420,000 | 157 | 118 | 995 |
| 16, after a pass | 480,000 | 115 | 142 | 798 |
| 23 | 690,000 | 233 | 144 | 1,592 |
| 25, after a pass | 750,000 | 114 | 149 | 790 |

Between the last two passes, 270,000 expired updates left no measurable quota or disk. But **the goal of a level within 5% was missed**: the passes came ever more rarely.
A node paused for ten times a pass's duration, and the next pass then had more to remove. That diverges once removing an update takes over a tenth of the time between two.
The pause now omits 200 µs per removed version. That change is not measured. Put p99 rose from about 50 ms to 2 to 3 s in the minutes of those large passes, which is unexplained
beyond the machine's load. [Retention-cost](retention-cost.md) has the benchmark of a large owner.

Wrong guesses:

- A test expected every expired version to be trimmed. Ages can become known in two parts, and a remainder of up to three versions then stays.
- A store test found 190 KB left after a trim. It was the checkpoint's list of garbage, which shrinks only with the next checkpoint.

A pool that commit b2f8aabb had written, with 3,000 versions of one key, was opened, extended, trimmed and restarted by hand. Its old proof still verified.

## Review

A model that did not write this reviewed it, mostly by reading. It found no loss and no wrong answer, and three faults, which are fixed:

- A replica whose latest header of a key was corrupt never caught up once the others had trimmed that header, as a purge does at once. Each transfer read it, and no repair could
  supply it. A transfer now discards a held chain that is trimmed entirely. `trim_corrupt_links` failed on 8 of 8 seeds before.
- A history read whose start lay between the trim point and the first link walked into freed links. The replica counted a corrupt record and searched for it.
- The limit of a leaf's charge had also bounded `chain_bytes` and `version`, until the charge omitted trimmed links. A transfer could then store a header whose successor overflows both.

These remain:

- A transfer compares a trim point with the first link only if it contains that link. A lying owner can so understate its charge, as it already could with `retained_bytes`.
- A release of trimmed links ends at a corrupt link, and no repair repeats it. The older links then stay on that disk.
- A purge that trims lists all upload markers of its namespace, purged ones included, once per key.
