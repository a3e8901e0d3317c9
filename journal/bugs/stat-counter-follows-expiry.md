# `stat` and `history` show different counters after retention (unchanged)

- **Found by:** a model acting as tester.
- **Symptom:** One version has two counters.
- **Cause:** By reading, an expiry amends the key's latest header in a new commit. `stat` and `ls` show the counter of that proved header, and `history` that of the version's write.
- **Fix:** None: both are correct positions in the log, and a listing would need each key's history for the other. `docs/cli.md` now says which is shown.
