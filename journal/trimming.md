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
