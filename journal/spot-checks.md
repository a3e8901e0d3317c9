# Audits of a replica that fetches what it is asked for

## Problem

A model that read the code found that only `RequestValue` honoured an audit's request to withhold values. I, another model, then wrote a
liar for the simulator that keeps the value only until it has answered. It passed every audit for 40 simulated minutes, on 4 of 4 seeds for each of four
ways to request the value.

It still passed with my first fix, which covered reads, transfers, link repairs and value repairs. The liar is an auditor too, and the answers to its
own challenges had supplied the value. That fifth path also means that the first runs did not separate the other four; `--disable withhold-values` does.
It showed a sixth by reading: passing the challenge on to a co-replica. The digest now covers the answering lab.

The old withholding also worked against honest labs: a lying auditor could renew it for ever, and so keep a replica from repairing a value.

## Options

| Option | Why not |
|---|---|
| Withhold on every path while a challenge is pending | That lasts ten minutes, and a lying auditor can renew it. It blocks a lab's readers while its replica is down, and the replica's repair |
| The same, but only while the audited replica is up, with a new sample after an outage | The liar announces a shutdown to one co-replica, and reads from that one. Only that one knows, and the auditor cannot take its word: an honest replica would fail through a lying co-replica |
| Withhold nothing, and let co-replicas report what they supplied | The same need to take one lab's word, and honest readers of hot keys cause reports |
| Withhold for seconds, and fail an audit that is answered later | 64 cold reads and 2 MiB take honest replicas longer on slow disks or links, and a lagging one lacks the newest records |
| A separate encoding per replica | It would stop two colluding labs too, but changes the store, every transfer and every read |
| **A second, small check with a deadline, of records that the replica is known to have reached** | Chosen |

The audit itself now withholds nothing. A passed audit leaves three secret records that are no newer than the challenged ones, so lag is no excuse.
The answer is one digest, so a slow link is none either. Nothing depends on whether the replica seems up to a co-replica, and no co-replica's word counts against it.

## Costs and limits

- A single miss proves nothing, because a pause causes one. A miss adds 2 to a score, a pass subtracts 1, and 20 fails. A replica that fetches
  less than an eighth of its values (1 − (7/8)³ ≈ 1/3) therefore passes. Before, any share did.
- A node with 55 shards audits each of its 220 pairs every 18 minutes, and about every second audit is followed by a check. Ten misses then take about six hours (calculated).
  Checking a suspect sooner would be faster, but the liar could then copy the shard once and keep it for just that time.
- A check takes 11 small messages, and the auditor reads three more values per audit.
- A lying auditor can withhold three values, and pause transfers of values, for 4 of every 16 s.
