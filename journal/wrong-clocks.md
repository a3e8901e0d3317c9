# Wrong clocks and request ids

## Problem

A head's timestamp is the greatest request time so far, and ids 10 minutes older than it were refused. One put from a machine that was a
year ahead therefore blocked the shard for a year. The guard against that needed gossip samples, which a node that has just booted lacks.
A writer also compared ids with its own clock alone, so one that was six minutes slow refused every client.

## Options

| Option | Result |
|---|---|
| Clients adopt the shard's time, as in a hybrid logical clock | Safe, but every later record is dated a year ahead, and `If-Modified-Since` gives wrong answers |
| The owner rewinds the head's timestamp | The search for a retry stops at the first older link, so an id from the future applies twice once its time has come |
| A flag for a request's first attempt | That attempt can arrive after the second |
| Timestamps that are monotonic per key; expiry only bounds the search | Chosen. At-most-once no longer depends on any refusal |

Reports now carry the sender's clock, so a new writer has three samples before its first commit.

## Mistakes

- The first version compared a request's time with its own head's timestamp. Release 0.1.0 could write such commits (a slow and a correct
  client in one batch), and they would have replayed differently. The previous head's timestamp selects exactly the requests that it refused.
- It also refused a write whose search reached the end of a new writer's shortened chain. The object simulation found keys that stayed
  unwritable in about 5% of its seeds. The writer now answers with a conflict, and the client searches the replicas' chain.
- The upload collector relied on ids expiring for good. It now consumes the id with a write of its own.

A shard whose timestamp is ahead pays one more header read per write. A key that was written in the future pays a search of its chain
since then, which the writer caches while the key is in use.
