# A delegate that a client could not reach was never replaced

- **Found by** a model acting as a tester. Release 0.4.0 has it.
- **Symptom:** the owner's first node reaches no replica and delegates to the second, which one client cannot reach. All writes of that client fail beside a healthy third node.
- **Cause:** only the delegate's predecessors in failover order learn of a delegation. The third node redirects to the first, which the client reaches, so it gets no report. The first node gets reports, but cannot take over.
- **Test:** `test_unreachable_delegate_is_never_replaced`, expected to fail.
