# Puts of 1 MB time out although the lab's third node could take over (open)

- **Found by** a model acting as tester. Release 0.3.0 has it too.
- **Symptom:** the client cannot reach the writer, and the second node reaches no replica. Four consecutive puts of 1 MB fail at the default timeout, but 10 bytes are saved.
- **Cause, by reading:** each write [skips a declining node](client-never-tries-third-node.md) on its own. With timeouts that grow with the value, that takes over 10 s.
- **No attempt in code.**
- **Test:** `test_large_put_misses_third_node`, expected to fail. Its setup infers the failover order from observed writers, so it can miss the trigger.
