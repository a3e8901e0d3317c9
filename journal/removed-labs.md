# Erasing a removed lab's data

## The problem

A model that tried release 0.4.1 as an operator removed a lab. Its 35 copies stayed, `status` did not show them, and nobody could delete them, because only the owner can write.

## Options

All were weighed by reading.

| When a node erases | Result |
|---|---|
| At a signed date | Five wrong wall clocks erase every copy early |
| When four members attest the age, as for retention | The shard has no writer and cannot move, so its members dwindle, and the last copies would stay for ever |
| **After a signed period of its own uptime** | Needs no message. A restart, an old disk or a late arrival only delays it, and a fast monotonic clock affects one copy. Chosen |

Replicas therefore erase at different times, which had two consequences. One that has erased would copy the shard again from a later one, so the erasure is recorded and final.
And the later one would report the others for failed audits, which replaces them in other labs' shards, so audits of such a shard blame nobody.

A removal without a period keeps the data, as all earlier ones did. A second certificate can add or extend a period. The longest wins in any order, so it needs no reservation.

The simulator confirms both: without the record a replica reopens the shard, takes its own receipts for proof of an old disk and gives up its incarnation; without the exemption
the late replica fails its peers' audits. That first result also showed that the record must precede the erasure in the log. The first version wrote it afterwards.
