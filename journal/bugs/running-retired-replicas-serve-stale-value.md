# Retired replicas that keep running serve their old value as current

Fixed by [leases](../leases.md), the second option below.

- **Found by:** A model, as the remainder of [retired replicas](retired-replicas-serve-stale-value.md).
- **Symptom:** Four replicas in a partition are retired with `--force`, and the owner accepts the loss and writes. A new client that reaches
  only those four reads the replaced value without a label.
- **Cause:** No message about the retirement reaches the four or the client.
- **Why no rule fixes it without a cost:** Let S be the four replicas and the client, and T all other nodes. From one moment on, no message passes between them.
  1. In run 1, T is down, and the client reads. Four replicas are up, so the guarantees require the old value after a finite time. The scenario `read_with_owner_offline` is this run.
  2. In run 2, the four are destroyed and retired. The guarantees require the repair and, after the acceptance, a saved new value after a finite time.
  3. In run 3, both sides run. T does as in run 2, and the client then reads. Run 1 allows any time for that read.

  Each process in T has the same inputs and clock readings as in run 2, so it saves the new value. Each in S has those of run 1, so the client returns the old one.
  A rule must therefore give up run 1 or run 2, even with perfect clocks and no liar. No restart occurs, so a cost at restarts does not help.

| Option | What it gives up |
|---|---|
| The client or each voter asks a majority of the directory nodes for every read | Reads with four replicas, and a read's constant cost |
| Replicas hold a lease from that majority, and a forced seal waits for its end | The same reads once the lease ends, and safety without clocks |
| Each read needs a node of the owner | Reads with the owner offline. That node can also be in S, and retired too |
| Only a new client asks the directory nodes | The same reads for new clients, while a running one still gets the old value |
| A retirement needs the node's answer | The repair after a machine is destroyed |

**Test:** `test_running_retired_replicas_serve_stale_value`, and the scenario `retire_running_replicas`.
