# Puts of 1 MB timed out although the lab's third node could take over

- **Found by** a model acting as tester. Releases 0.3.0 and 0.4.0 have it.
- **Symptom:** the client cannot reach the writer, and the second node reaches no replica. Four consecutive puts of 1 MB failed at the default timeout, but 10 bytes were saved.
- **Cause:** each redirect sent the value to the unreachable writer again, so each [report](client-never-tries-third-node.md) waited for a timeout that grows with the value.
- **Fix:** while its attempt on that writer is open, a large write retries the redirecting node every 750 ms, and goes directly to the next node once that one has declined.
  It returns to the writer if that answers or no node may take over.
- **Cost:** the redirecting node gets the value more often. Each declining node still takes about 3 s of the timeout.
- **Test:** `test_large_put_misses_third_node`, which fails on 0.4.0.

## Its return with preflights

[Preflights](../value-distribution.md) replaced that fix, and the test failed in 10 of 10 runs before any release. A model acting as reviewer found three causes:

- An upload polls its writer every 100 ms, and only the latest probe could time out. A silent writer therefore never counted as unreachable. The first unanswered probe now counts.
- A preflight waits as long as its value would, so the rule above is back, with a pause of 250 ms.
- The pause that limits repeated uploads also followed each preflight, and grew until the reports were 4 to 7 s apart. It is now at most 250 ms there.
