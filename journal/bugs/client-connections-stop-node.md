# One lab's clients stopped another lab's node

- **Found by** a model acting as tester: with a limit of 4,096 open files, 6,400 clients made a node exit at its next checkpoint.
- **Cause:** the limit on a lab's connections ignored the limit on open files, and the store cannot continue without a file descriptor.
- **Fix:** accepted sockets leave a reserve of file descriptors. A lab's clients, and separately its nodes, may hold only as many connections as remain free.
- **Cost:** with 4,096 open files, a node serves 1,536 client connections of one lab. Dialed connections use the reserve and are not counted.
- **Test:** `test_client_connections_stop_node`.
