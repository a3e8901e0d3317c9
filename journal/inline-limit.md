# The inline limit

A value above the inline limit becomes chunk records and a manifest. The design started at 64 KiB. The mean record is
200 KB, so that would send most bytes through the chunk path, which costs five writes instead of one: open the marker,
save the chunk, close the marker, save the manifest, purge the marker.

`measure_objects` (an example of `jesper-client`) ran both limits alternately, three times each, on six one-node labs with
data on tmpfs. The 32-core machine was shared, with a load average of 60 to 100, so the runs are noisy. Puts per second:

| Value | 1 in flight, chunked | 1 in flight, inline | 32 in flight, chunked | 32 in flight, inline |
|---|---|---|---|---|
| 100 KB | 85, 81, 101 | 283, 243, 342 | 504, 475, 663 | 787, 1,016, 1,224 |
| 200 KiB | 68, 29, 95 | 330, 93, 234 | 196, 379, 231 | 472, 186, 697 |
| 512 KiB | 65, 48, 29 | 168, 76, 112 | 195, 153, 124 | 214, 161, 127 |
| 1 MB | 36, 30, 37 | 57, 64, 82 | 81, 64, 68 | 83, 84, 107 |

Inline is two to three times as fast for one caller at every size, and its median is never worse under concurrency. A
value that fits one chunk gains nothing from chunking but a different shard, and it leaves two more leaves in the tree.
The limit is therefore one byte below the chunk size of 1 MiB.

The cost, which this one-shard pool could not show: sequential 200 KB appends all reach one shard until it splits, and a
byte range of an inline value fetches all of it. `Client::with_inline_limit` remains for those cases.
