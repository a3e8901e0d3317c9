# Three delays of tallies and schedulers

These limits remain, and the docs state each. They were found and examined only by models that read the code.

| Limit | Why it stays |
|---|---|
| A requested tally waits about 4 s for a failing owner | Only a timeout tells a failed shard from a slow one. A shorter one reports healthy shards as unread |
| A stale or lying replica delays a new tier by two minutes | It applies only after a pass without new receipts, and `jesper tier` ends it at once. A quorum in every pass would remove it, at about 2.7 times the reads of idle owners; that was not built |
| A lab without directory nodes schedules no job | Its saved jobs wait, and continue once one returns or they are retired. Scheduling on any node of the lab would be a new feature |
