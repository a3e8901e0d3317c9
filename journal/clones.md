# Clones, and learners without space

## Clones

Two processes with one key superseded each other's incarnations until one had used its limit of four. If that was the original, it
stayed out of its shards until a restart. A process at the limit also ignored later proofs of a rollback.

| Option | Result |
|---|---|
| A backoff instead of the limit | Not built. Peers keep one link per node, so the processes still take each other's links, and each new incarnation uses up one of a slot's eight undelayed moves |
| Peers send only on connections that they dialed | Not built. It doubles the connections of every pool for a rare mistake |
| A starting process calls its own address | Built, because it gives a clear error. It misses a clone that starts while the node is down, or cannot reach the address |
| After its second new incarnation, a process is silent until someone connects to it | Built. Only the process at the address gets connections, so each clone announces at most one incarnation |

A call from the node's own key does not end the silence: on a cloned machine, the host name often resolves to that machine.

## Learners without space

An aborted transfer frees its pages, so the learner had space again, reported no full disk and started over. In the scenario
`drain_to_small_disk` it received about 6,170 pages in each minute. It now receives none in the second one.

| Option | Result |
|---|---|
| Send the shard's size with `Learn` | Not built. The size is the quota charge, not the disk use, and any member could inflate it |
| Exclude the full lab from the placement | Not built. A lab could then shed its share by a claim that nobody can check |
| Remember how many bytes did not fit | Built. The writer then tries the lab's other candidate, which needs no new approval rule |
