# Seeing an outage

## The problem

A model that operated release 0.4.1 stopped three of eight labs. Half of its own shards had no quorum, and none of the 12 alert rules was even pending.
Every metric was one node's report about itself, and an idle shard's writer does not know whether it has a quorum.

## Options

| Option | Result |
|---|---|
| A quorum gauge on each node | The writer would have to probe all replicas of all idle shards, which is the fixed cost that the pool must shed. A lab whose writer is down would see nothing |
| **Repeat the survey of `jesper status` in one process per lab** | No change to the protocol, and alerts agree with the command. Chosen |
| Survey at each request | A scrape or a reload would load the pool, and take seconds |

A survey opens one connection per node. At a fixed 15 s, 60 labs would cost 3,000 nodes 12,000 handshakes a second (computed). The pause is therefore 20 ms per node, or one handshake per node and second at any size.
On 3,000 nodes a lost quorum thus shows within about a minute; `--lab` is faster.

The page is rendered on the server with escaping templates and has no script. The Prometheus encoder does not escape label values, so a node's version, the only free text in a label, is restricted to a few characters.

## Checks

`scripts/test-alerts` runs Prometheus 2.42 with the shipped rules while the quota fills, one and then three labs stop, they return, three disks are replaced and all nodes stop. The expected rule was pending or firing at
each step, and the outage's rules cleared. The rules for forks, free disk and versions were only evaluated without an error, not triggered. A model looked at the page in Chromium during an outage.

## Log lines

After outages, a drain, repairs, an admission and a removal, one node's log of release 0.4.1 had 29 lines, none of which explained an outage. Nodes now log terms, seals,
peers that go down or return, and repairs. Another lab can cause most of these at will, and a lab's outage causes hundreds at once.

A limit at each statement would have needed state in the protocol, and would have missed the older statements. One token bucket per call site, in the process's
subscriber, covers them all. It runs before a line's fields are evaluated, so an omitted line costs a clock reading and a lookup. A write or read reaches no statement.
The failure detector only records its changes, which the next tick logs.
