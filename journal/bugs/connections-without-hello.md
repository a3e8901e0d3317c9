# Connections without a hello could take every socket

- **Found by** a model reading the code.
- **Cause:** any key can complete a TLS handshake. Until its hello, or for 10 s, such a connection counted only against the node's total of sockets, so members could not connect.
- **Fix:** those connections may hold a quarter of the sockets, and at most 4,096. A further one closes the oldest.
- **Limit:** this is no defence against a flood of TCP connections, which can still occupy the 1,024 concurrent handshakes for 5 s each.
- **Test:** `connections_without_a_hello_cannot_take_every_socket`.
