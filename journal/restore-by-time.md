# Restoring the state at a time

## Problem

`restore --before` selects versions by time, but their dates come from clients' clocks. Eight fixes in [`bugs/`](bugs/restore-trusts-uncontradicted-date.md) had built a list of cases that weighed
two dates against attested ages. A wrong date still decided after an outage, or within the precision of ages, and the command then exited with 0.

## Options

| Option | Result |
|---|---|
| Refuse versions dated within the writers' clock tolerance, and trust the other dates | A reviewing model's design. **It is wrong:** a writer accepts a request id from 10 minutes before its shard's last write, however long ago that was, so nothing bounds a slow clock. `test_restore_trusts_date_beyond_request_id_retention` does that. It would also refuse a mistake from two minutes ago |
| Bound slow clocks on the writer | Writes would stop when the nodes' clocks are fast, and stored versions would stay unbounded |
| Members return exact bounds from their age samples | Tight on an idle shard. But a merged report hides which gaps were downsampled, so it is another guess |
| The members' time in each commit | Exact, but a new commit format, and no help for stored versions |
| **Decide only with a proof** | Built |

A version is older only if four members attest that; ages are never too high. It is newer if its author's date is 5 minutes after the time, which writers enforce.
Within those 5 minutes it is newer only if the date and four uninterrupted members agree. Without that last rule, every mistake that starts less than 5 minutes after the time would be refused.
Everything else is refused, and `--trust-dates` compares the dates of `history` literally.

A member measures an age when the request arrives. The request therefore adds 250 ms, and is repeated with a larger margin if its answers take longer.

## Cost

With correct clocks, a key is refused if it has a version in this interval, by calculation:

| Age of the time | Before it, at most | After it |
|---|---|---|
| 1 minute | 4 s | 5 s |
| 2 hours | 4 minutes | 4 minutes |
| 1 day | 45 minutes, only on a shard that was busy then | 5 minutes |

A downtime of three members since the time adds its length before it, and makes the interval after it 5 minutes. A time copied from `history` always needs `--trust-dates`.
Each restoration now sends five status requests, and one or two age requests to the members of each shard.

## Conditions, by reading

- The 5 minutes hold while at most one lab's nodes have fast clocks.
- A version of a fast client counts as newer if four running members learn of its certificate over 3 s late.
- The restoring machine's monotonic clock omits a suspension. Shards that it first asks after one get a later time.
