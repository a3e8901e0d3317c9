# A failed completion replaced a readable value

- **Found by:** a model acting as tester. A manifest was delayed across a possible loss of its chunks. The put failed, but `get` then exited with 6.
- **Cause:** No condition spans the key's shard and those of the chunks, so the uploader cannot keep a delayed manifest from applying.
- **Failed attempt:** An uploader that found a chunk absent after the manifest's write restored the previous state. That
  [reverted confirmed uploads](undo-reverts-confirmed-upload.md), and did nothing while the key's own shard had an unaccepted loss. It is removed.
- **Open:** The unreadable version stays current until the owner runs `restore`. The put fails, and the possible loss is reported.
- **Test:** `test_failed_completion_replaces_readable_value` is expected to fail.
