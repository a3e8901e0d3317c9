# A client reported an unreachable writer only to the second node

- **Found by** a model acting as a tester: with the writer unreachable and the owner's second node full, every put failed beside a healthy third node.
- **Cause:** each redirect returned the write to the writer, and each failover from there selected the second node again.
- **Fix:** a node that still redirects after 2.25 s of reports has declined. The write skips it while another node may take over, and returns to it otherwise.
- **Not built:** reports to all nodes at once. Several would take over together and depose each other.
- **Cost:** about 3 s for each node that declines. Each write counts on its own, so its timeout must cover that time.
- **Test:** `reports_of_an_unreachable_writer_reach_the_node_that_can_take_over` in jesper-client. A process-level test was dropped: its setup
  infers the failover order from observed writers, and failed in one of ten runs.
