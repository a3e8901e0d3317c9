# A valid watch cursor was refused while a replica lagged

- **Found by:** a model acting as tester.
- **Symptom:** Exit code 4 on every resumption, although nothing was lost.
- **Cause:** A read required only the mark of its first key. A lagging replica's head that preceded a later key's mark counted
  as a divergent history.
- **Fix:** A page ends before the first part whose mark exceeds its head, and the next page requires that mark. Reading the
  same page again with the higher mark was rejected: that mark can belong to a sibling shard, whose counter this shard may never
  reach. The same rule ends a page before a part that needs an earlier `changed_since`.
- **Cost:** One more read per such part, only from a lagging replica.
- **Tests:** `test_valid_cursor_refused`.
