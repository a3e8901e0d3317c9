# Invalid receipts delayed each hedge more than the last

- **Found by** a model acting as reviewer, in the rule for [deferred commits](../commit-packets.md).
- **Cause:** a receipt is timed before it is verified, so a replica with invalid ones stays among the three that get commits at once. Each certificate then needs the hedge.
  That followed the group's mean latency, which includes earlier hedges. A sequential client's fourth put took over 320 ms, and only the batch's 500 ms limited the growth.
- **Fix:** the hedge follows at most the latest receipt latencies of those three, plus 20 ms. Nothing is deferred before 16 receipts of each, because a few slow syncs could make a near group look distant.
- **Cost:** such a replica still adds a round trip to each put.
- **Test:** the scenarios `hedge_commits_beside_invalid_receipts` and `send_first_commits_to_all_replicas`, which each failed 2 of 2 seeds before.
