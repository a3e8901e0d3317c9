# A failed completion replaced a readable value

- **Found by:** a model acting as tester. A manifest was delayed across a possible loss of its chunks. The put failed, but `get` then exited with 6.
- **Cause:** No condition spans the key's shard and those of the chunks, so the uploader cannot keep a delayed manifest from applying.
- **Fix:** An uploader that finds a chunk absent after the manifest's write restores the previous state, as `restore` does. A later version of the key stays.
- **Remaining:** The unreadable version is current until then. It stays so if the uploader dies, times out or lacks the permissions of `restore`;
  the owner then runs that command. The possible loss is reported in either case.
- **Cost:** The failing put copies the previous value.
- **Tests:** `test_failed_completion_replaces_readable_value` and the scenario `deliver_manifest_after_chunk_loss`.
  `test_retried_completion_confirms_lost_chunks` took any readable value for a missed
  trigger, and now takes only the new value for one.
