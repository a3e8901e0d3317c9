# Retired replicas that keep running serve their old value as current

Open.

- **Found by:** A model, as the remainder of [retired replicas](retired-replicas-serve-stale-value.md).
- **Symptom:** Four replicas in a partition are retired with `--force`, and the owner accepts the loss and writes. A new client that reaches
  only those four reads the replaced value without a label.
- **Cause:** No message about the retirement reaches the four or the client.
- **Why no rule fixes it:** They get exactly the messages of a run with the same partition and no retirement. In that run the owner is offline and
  four replicas are up, so the guarantees require the answer. The other side cannot tell the four from destroyed nodes, for which the
  guarantees require the repair.

| Option, none of them built | What it gives up |
|---|---|
| The client or each voter asks a majority of the directory nodes for every read | Reads with four replicas, and a read's constant cost |
| Replicas hold a lease from that majority, and a forced seal waits for its end | The same reads once the lease ends, and safety without clocks |
| A retirement needs the node's answer | The repair after a machine is destroyed |

**Test:** The expected failure `test_running_retired_replicas_serve_stale_value`.
