# Open: two offline revocations miss a later key

- **Found by** a model acting as tester. Release 0.3.0 has both.
- **First:** a copy revokes a name offline again, after another copy has added it again. Its stale `pool.updates` makes the first revocation look unpublished, so the command records nothing.
- **Second:** releases 0.1.0 and 0.2.0 also write an offline change to `pool.updates`, so `infer_user_revocations` finds none.
- **Test:** `test_repeated_offline_revocation_records_nothing` shows the first, and is expected to fail. No fix was tried.
