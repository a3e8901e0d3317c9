# Removed and stale reads of snapshots

## Problem

Testers of 0.5.0 found five cases in which a connector turned a snapshot's removed value into an absent one, or dropped the label of
a stale answer. The client returned the same `Missing` for a removed value as for an absent key, and set `is_stale` on a result that
any caller could ignore. Each earlier fix had added the conversion to one more caller: `get`, `sync`, fsspec's `open`, and the first step of GetObject.

## Removed values

| Option | Result |
|---|---|
| Add the conversion to the callers that lack it | Not built. The next command would lack it again |
| Report every removal during a read as `VersionRemoved` | Not built. It is retryable, so a script would repeat the read of a purged snapshot value forever |
| Own variants, `PurgedFromSnapshot` and `SnapshotDeleted`, which the snapshot and its objects raise | Chosen. A caller that treats `Missing` as absence never sees them, and an unmapped one is an error |

Python's `get` keeps its documented `NotFoundError` with a `state`, which fsspec converts. An open file converts in its one native read call.

## Stale answers

| Option | Result |
|---|---|
| Pass a label through every listing and command | Not built. S3 clients and fsspec's listings cannot show one, and `cp` would make a durable copy of a purged value |
| A callback that prints a warning once per process | Not built. It helps only the command line, and a quorum that takes over 1 s would warn although it answers |
| Never fall back to one replica | Not built. A cited value would be unreadable without a quorum |
| Fall back only in a read that returns the label | Chosen. `Snapshot::get` falls back. Listings, `get_info`, exports and every read through an `ObjectView` wait for a quorum |

With a quorum that answers within 1 s, the chosen rule adds no request. No timings were measured. Without a quorum, `sync`, `cp`, `ls`, `find`, `stat`,
S3 and Python's listings of a snapshot are refused, while `get`, and Python's reads of values, still work with the label.
