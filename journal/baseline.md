# The baseline

The tag `baseline` is commit `eac377decdef26710f066295219348c72f111499`, the first on which `run peak` was seen to pass
on 60 labs with tasks. Later speed is measured against it in `docs/performance.md`.

`jesper-bench run peak --labs 60 --rate 5000` on an otherwise idle 32-core AMD EPYC VM whose host was busy: 120 nodes,
60 shards, 10 s, 2 KiB mean, one run. Nothing was refused, the history had no violation, and all 2,133 accepted tasks
were recounted.

| Operation | Per second | p50 | p99 |
|---|---|---|---|
| put | 4,960 | 27 ms | 225 ms |
| get | 2,341 | 7 ms | 170 ms |
| range | 122 | 20 ms | 162 ms |
| task | 213 | 33 ms | 168 ms |

The nodes used 137 CPU seconds and 3.6 GB of memory, wrote 1.9 GB and sent 1.0 GB. The clients used 24 CPU seconds.

The first overloaded run reported 77 reads of values that no write had produced. The checker had a bug that produces
this report: it matched refused writes to versions in version order, so a version seen only in a listing could take
the write that a later version needed. It now matches versions of known content first. A later run with 77,528 refused
puts had no violation.
