# A delegate that a client could not reach was never replaced

- **Found by** a model acting as a tester. Release 0.4.0 has it.
- **Symptom:** the owner's first node reaches no replica and delegates to the second, which one client cannot reach. All writes of that client fail beside a healthy third node.
- **Cause:** only the delegate's predecessors in failover order learn of a delegation. The third node redirects to the first, which the client reaches, so it gets no report. The first node gets reports, but cannot take over.
- **Fix:** a node that accepts or renews a stalled node's request also sends `Delegate` to its next eight live successors. They then redirect to it, and get the reports.
  A successor ignores the message until a write has opened the shard there. A takeover that follows clients' reports still tells only the predecessors,
  so of two simultaneous ones the later node in failover order wins.
- **Not built:** reports of the first node to the third. Each write would first have to wait until the first node has declined.
- **Cost:** up to eight more small messages per stalled shard every 700 ms. No new message type. The delegate must run 0.4.1; a successor of 0.4.0 opens the shard when it gets the message.
- **Tests:** `test_unreachable_delegate_is_never_replaced`; the simulator's `disconnect_client_from_delegate`, with a disconnected, full or hung first node in labs of three to five nodes.
  It passed 0 of 18 seeds before and 1,000 of 1,000 after.
- **Regression, found by another model:** each announcement cancelled the successor's own campaign if that took over 700 ms. With two partitions and log syncs of 0.4 s,
  its script saved 3, 3, 2 and 2 of 8 puts, against 7, 8, 8 and 5 on 0.4.0. A candidate that is its own delegate now ignores a predecessor's announcement: 8, 8, 5 and 5.
- **Open:** the two nodes still alternate there, as on 0.4.0 (`test_delegate_and_successor_alternate`, expected to fail). No fix was attempted.
