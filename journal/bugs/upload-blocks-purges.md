# An upload that filled three replicas blocked reads and purges

- **Found by** a model, while it examined the [limit of the reserve](commits-in-flight-exceed-reserve.md): with three delayed replicas at their disk limits and two with space, one upload left its shard stuck.
- **Cause:** a writer had up to 16 MiB in flight, and then committed its whole queue, but a full replica completes only 8 MiB. The other two replicas held the rest, which could be neither certified nor dropped, and every purge came after it.
- **Fix:** a writer starts a commit only if all of the shard's commits in flight then fit in one reserve. It checks queued writes again before it commits them, and a replica that fills tells the writers of its idle shards at once.
- **Cost:** one shard saves at most 7.5 MiB per round trip instead of 16. The effect on throughput was not measured.
- **Test:** `test_upload_blocks_purges`.
