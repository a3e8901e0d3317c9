# Delays and evasions by one lying replica

## Problem

One liar cannot cause a wrong answer, but two reviews by other models showed that it could delay a shard without limit. Each
case became a simulator scenario that failed on 3 of 3 seeds before its fix. Times below are simulated.

## A slow source

Each page restarted a timeout of 10 s, so a liar could stretch the index of a million records to five hours.

| Option | Result |
|---|---|
| A shorter timeout per page | Still hours at just under it, and a slow honest link never finishes |
| Import from two sources at once | Doubles the CPU time and the log writes of every failover. Not built |
| Resume the import at another source | Sources settle different heads, and keep no older tree. Not built |
| Switch to whichever source delivers faster | Unverified pages cost a liar nothing, so it can abort honest transfers |
| **An allowance per turn that grows with verified records, and fourfold after each timeout** | Chosen. A liar costs about 1.1 s for a small index |

Pages of other shards also add to the allowance, because a node that takes over hundreds of shards is itself the bottleneck.

Three more ways around it needed their own rules:

- Complete transfers of one commit each. Consecutive fetches now share one turn.
- Reports of an invented head, which kept the candidate fetching. A source that has just failed is not used alone.
- Promising first, and so being the only source with the needed head. My first version missed that, on 4 of 18 runs.

## Other cases

| The liar | Fix |
|---|---|
| Delivered the real next head with a padded body, which postponed the fetch forever | Only the owner's commits postpone a fetch or enter the buffer |
| Reported a higher promise, which restarted the term every 10 s | The interval quadruples per replica: at most 4 terms in 300 s instead of 30 |
| Requested the audited values after 3 s and answered a retry | They stay withheld while the challenge is pending. Reading them as a client remains possible |
| Stayed down for just under the grace period, again and again | Down peers are challenged too, and fail after two grace periods |
| Caused a seal, which dropped the pending challenges | Challenges move to the successor |

Without any liar, one put from a machine whose clock was a day ahead expired all request ids of its shard for that day.
Refusing the commit on replicas would not help, because the next term adopts it. The writer now compares the request with
the clocks in other labs' gossip summaries.
