# A replica filled its file system while catching up, and then freed nothing

- **Found by** a model acting as tester: a restarted, nearly full replica kept all purged values permanently.
- **Cause:** shrinking transfers took the space for compaction, [by renewing their allowance](shrinking-imports-exceed-disk-limit.md) and by counting the reserve, which a compaction cannot use. The failing compaction then always preceded the next checkpoint.
- **Fix:** beyond the allowance, such a transfer leaves one and a half segments free besides the reserve. After a failed compaction, a due checkpoint goes first.
- **Failed attempt:** with only the allowance corrected, the script still failed one of two runs.
- **Cost:** on a full file system, one shrinking transfer can take 16 MiB besides the space for removals, instead of 40.
- **Test:** `test_shrinking_imports_block_compaction`. The order of checkpoint and compaction has no test of its own.
