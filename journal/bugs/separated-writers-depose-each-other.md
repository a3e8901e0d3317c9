# Two nodes of an owner that could not reach each other deposed each other without end

- **Found by** a model acting as tester: two terms a second, and replicas keep every term.
- **Cause:** each node considered the other down, so each was the preferred writer and campaigned again as soon as it was deposed.
- **Fix:** a candidate that finds a second term of a node that has been down all that time defers to it and redirects writes there. It campaigns again when a redirected write returns,
  after at least 3 s, or after a timeout that doubles from 10 s to 10 minutes. The preflights of a large write now share one request id, so that they count as returning.
- **Cost:** if the writer fails during such a partition, the first write can wait 3 s longer, and an idle shard has no writer for up to 10 minutes.
- **Remaining:** while each node has clients that cannot reach the other, they still alternate, every 3 s at most. Either node's clients would otherwise make no progress.
- **Test:** `test_separated_writers_depose_each_other`, and the scenario `separate_two_writers`, which failed 8 of 8 seeds before.
