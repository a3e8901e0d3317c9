# A replica filled its file system while catching up, and then freed nothing

- **Found by** a model acting as tester: a restarted, nearly full replica kept all purged values permanently.
- **Cause:** shrinking transfers took the space for compaction, [by renewing their allowance](shrinking-imports-exceed-disk-limit.md) and by counting the reserve, which a compaction cannot use. The failing compaction then always preceded the next checkpoint.
- **Fix:** beyond the allowance, such a transfer leaves one and a half segments free besides the reserve. After a failed compaction, a due checkpoint goes first.
- **Failed attempt:** with only the allowance corrected, the script still failed one of two runs.
- **Cost:** on a full file system, one shrinking transfer can take 16 MiB besides the space for removals, instead of 40.
- **Test:** `test_shrinking_imports_block_compaction`. The order of checkpoint and compaction has no test of its own.

## The test's timeout on a busy machine

The test once failed with 72 purged values left, while five threads competed for each core. A model that had not written the code traced it.
Nothing was blocked. Each round of imports frees a little of every segment, so the replica compacts 0.8 to 1 GB to import 135 MB. After each of those
2,000 steps the background thread paused for three times the step's duration, which includes its wait for a core.

That pause yields the disk to the log, but a full node takes no values. It now makes no pause. These are the seconds from the restart to the last purged value,
with one run each, side by side at about three threads per core:

| Nice value of the node | With the pause | Without |
|---|---|---|
| 0 | 58 | 28 |
| 10 | over 87 | 44 |

The test is unchanged. The amount of compaction remains: concurrent imports abort each other, which wastes 30% to 45% of the transferred bytes, and purged segments get no holes.
