# Two failed repetitions of a revocation removed a confirmed user

- **Found by** a model acting as tester. Releases 0.3.0 and 0.4.0 have it.
- **Cause:** without a quorum, a repeated `user revoke` or `lab publish` published an unchanged list with a higher version. That replaced the confirmed list.
- **Fix:** without a quorum, a command that changes neither the published list nor its key ring publishes the existing version again. It has no known cost.
- **A second tester** showed the same from a backup, whose `lab.toml` is outdated or ahead of the minority's list. The first case now fails without signing, unless the backup
  has an unpublished revocation or generation. The second publishes the existing file, as `pool publish` does.
- **Remaining, by reading:** real changes at a minority of outdated labs still raise the version, and [can replace a confirmed list](disjoint-commands.md).
- **Tests:** `test_retried_revocation_removes_confirmed_user`, `test_retried_publication_removes_confirmed_user`, `test_retry_from_backup_replaces_confirmed_list`, `test_retry_from_newer_backup_replaces_confirmed_list`.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
