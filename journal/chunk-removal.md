# When chunks may be removed

## Problem

Two removers could purge the chunks of a listed version. A model that reviewed the known issues found the first by a test and the second by reading.

1. Far above the quota, the writer refuses an expiry that raises its key's charge. A manifest of one chunk had 58 bytes, and an expiry adds about 350.
   Retention therefore purged the chunks first. An interrupted pass left 28 of 30 versions listed and unreadable.
2. A possible loss can undo the closing of an upload's marker while its manifest is in flight to a shard without a loss. The collector then aborted the
   "open" upload, and purged its chunks after the put was confirmed. With the new check disabled, `remove_upload_after_marker_loss` shows that in 8 of 8 seeds,
   through the collector or through `abort`.

The rule is now: chunks go only after a saved record, which no loss has undone, leaves them unreferenced.

## Every remover

All of them end in `purge_chunks_except`, which spares what a retained version lists.

| Remover | The saved record | Finding |
|---|---|---|
| Retention | The expiry, read back from the key's history | Purged first above the quota. It also had its own path, which decided before the expiry. Both are deleted |
| `rm --purge`, `purge`, snapshot deletion, job deletion | The purge, read back from the history | Correct |
| The daily pass and `gc` for interrupted purges | The history's removed versions | Correct |
| Upload collector | The abort, or the cancellation and the deletion of the marker | Trusted a marker that a loss had rolled back |
| `Upload::abort`: S3 aborts, discarded values, failed puts | The same | The same |
| A completion's clean-up | Its manifest, or a final refusal of the only process that can send one | Correct |
| Namespace deletion, `rm`, `sync --delete`, S3 deletes | | Remove no chunk |

## Options above the quota

| Option | Result |
|---|---|
| Chunks first | The bug |
| Exempt expiries on the writer | Failed earlier: [it blocked purges](bugs/interrupted-gc-leaves-live-version-without-chunks.md) |
| Exempt small expiries on the replicas | By reading, a lying owner could then raise its usage about fivefold |
| Pad manifests to 1 KiB plus the key | The reviewer's prototype: 0 unreadable versions, and chunks are freed. But an expiry repeats the *current* version's metadata, which has up to 4 KiB |
| **Pad manifests to 5 KiB plus the key** | Covers any metadata and 40 removed ranges. Costs at most 0.5% of a value of 1 MiB, plus its key |

The version is in the manifest, not in the envelope. An older reader takes an unknown envelope for none, and would return the manifest as the value.

Old manifests stay short. Far above the quota, such a version of a live key stays, readable, until other removals bring the lab within the tolerance.
Purges, the expiries of deleted keys and those of padded manifests all still work there (`remove_short_manifests_far_above_quota`). No variant was found that frees them
sooner without changing the replicas' accounting.

A wrong guess: `expire_versions_far_above_quota` seemed to cover the padding. It passes without, because its six references pay for their expiry.

## Options after a loss

| Option | Result, by reading |
|---|---|
| Cancel the manifest | The lost version of the marker alone named its request id |
| Wait until that id has expired | Depends on clocks, and an idle shard accepts old ids |
| The uploader reads its marker after the manifest | The put would fail, but its unreadable version would stay current |
| **Keep the upload until its manifest is saved, or `gc --force`** | Costs the quota of the uploads that were unfinished during the loss, and one command |

The check runs again after the write that ends the upload, because a collector can pause across the loss. It costs no request in a range that never had a loss.

## What cannot be prevented

No condition spans two shards. A manifest can apply just after the loss of a chunk, and a loss just after a confirmed manifest leaves the same records. So does
a loss that undoes a purge. No protocol can tell these apart, and none returns wrong bytes: each chunk is checked against the manifest. The put fails if it can still see the loss,
reads fail with exit code 6, and `accept-loss` now lists the version. That list reads one header per chunk; its time on a large lab is not measured.
