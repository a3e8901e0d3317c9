# One count of a shard's usable members

## Problem

`status`, `node ok-to-stop`, the drain and a lab's removal each counted members in their own way. One counted labs and two counted entries, one excluded
replicas that were catching up, and none excluded full or isolated ones. A model that tested 0.5.0 showed six wrong answers that came from these differences.

## Decision

`ShardReports` keeps one report per node and shard. Its `list_usable_members` returns one node per lab, and each caller states a capability:

| Caller | Capability | Required |
|---|---|---|
| Copy counts of `status` | `Store` | |
| A lab's removal; a silent node's retirement | `Store` | Three replicas |
| A drain, for other labs' shards | `Store` | Four replicas, or learners of a forked shard |
| A drain, for the lab's own shards | `Vote` | Four replicas, or three and another writer |
| `ok-to-stop` | `Vote` and `Receipt` | Five members |

## Options

These were compared by reading; none but the last was built.

| Option | Result |
|---|---|
| Run the survey of `status` in every check | A drain would ask the whole pool every second, and it has only a root key, while the survey needs a client config |
| One meaning of "usable" for all callers | A full or isolated replica still holds its copy, so `status` would report lost copies, and a full disk would block removals |
| Require five members with space in `ok-to-stop` | A lab could not restart a full node to raise its limit, and one owner past its load limit would block every lab's upgrade |
| Refuse a status with repeated entries | Leaves an owner's several nodes counted separately |
| **One table of reports, and three capabilities** | Chosen. `ok-to-stop` requires only that a stop does not lower the receipting members below five |

The saved counter is the highest that two labs report, because one may lie. With only three responding replicas, a saved write can be on one of them, so one report decides.
A liar gains nothing from that: it could already fail the check by silence.
