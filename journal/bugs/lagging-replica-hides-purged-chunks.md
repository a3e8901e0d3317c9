# A snapshot listed a value whose chunks only a lagging replica held

- **Found by** repeating `test_lost_purge_enters_snapshot` after it had failed in CI. It failed in 21 of 120 runs on a lightly loaded machine, and in none of 144 at a load average above 150. Repetitions on a busy machine alone would miss it.
- **Two causes.** In 14 of those runs the purge had survived. In later instrumented runs, the balancer had always moved the shard after the test had selected its replicas, also in each run that ended as in CI, without a possible loss. In the other 7, the snapshot listed the revived version.
- **Cause in the product:** after a quorum had shown that a chunk's header differed, `require_chunks` read the chunk from one replica, through a session with other watermarks. A replica that had missed the purge served it.
- **Fix:** the search of the chunk's history needs a quorum, and the headers of index chunks are checked too.
- **Fix of the test:** its owner has two nodes and every other lab one, so exactly one group division happens. The test waits until the two shards share no replica, and checks after the purge that neither has moved. Its assertions are unchanged.
- **Wrong guesses:** a stalled forced seal, and survivors that copy the purge from the writer. The first version of the new test passed without the fix, because the snapshot's upload marker shared a shard with the chunks.
- **Cost:** one header read per index chunk, only after a possible loss.
- **Test:** `test_lagging_replica_hides_purged_chunks`. Without the fix it failed in 4 of 6 runs on a busy machine, but in none of 10 runs by a model acting as tester: nothing forces a client to ask the lagging replica.
