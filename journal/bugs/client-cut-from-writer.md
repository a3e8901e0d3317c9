# A writer that clients could not reach kept its role

- **Found by** two models acting as testers: every put failed while one node of the owner had a closed port, or was cut off from the client only.
- **Cause:** the node's own connections worked, so no node considered it down, and the owner's other nodes redirected every write to it.
- **Fix:** a client that is redirected to a node that it cannot reach reports that. After 2 s of reports, the redirecting node becomes the delegate and takes over by an ordinary failover.
  The former writer learns of the delegation, so it does not campaign.
- **Not built:** a takeover whenever a redirected request id returns. Writes also return from a writer that is only slow or has no quorum.
- **Cost:** a new request, `ReportUnreachableWriter`. The role returns to the preferred node after two minutes without writes, and the next write waits again.
- **Remaining:** while each of two nodes has clients that cannot reach the other, they alternate, every 2 s at most. A split or `accept-loss` alone starts no takeover.
- **Tests:** `test_client_cut_from_writer`, and the scenario `disconnect_client_from_writer`.
