# A concurrent publication dropped a confirmed user

- **Found by:** a model, by reading.
- **Symptom:** Two copies of a lab directory ran `user add` at once. 3 of 18 users whose command had succeeded were gone.
- **Cause:** Both lists had one version. The first command had finished when the second list won the tie, and nodes forgot the loser.
- **Fix:** Nodes keep up to three tied lists. Each command reads them after its publication, so at least one sees the tie, and publishes the merged users and node entries as a next version. `pool publish` cannot sign, so it fails and names `lab publish`.
- **Cost:** One more publication per tie, during which the losing user is denied.
- **Later:** The [membership lock](concurrent-command-pairs.md) prevents the tie unless the commands reach different nodes.
- **Tests:** `test_concurrent_publication_drops_user`. The merge of node entries has no test.
