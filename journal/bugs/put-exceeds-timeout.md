# A put with a timeout of 10 s took 18.5 s

- **Found by** a model acting as tester. It is the documented behaviour: the timeout limits each request, not the command.
- **Check:** with three replicas, both nodes of the owner or all nodes paused, puts of 1 byte and of 5 MB each failed after 10.0 s. They took 18.4 s only when the replicas resumed after 8.4 s and the owner's nodes stayed paused: the read of the namespace succeeded late, and the write then had its own timeout.
- **No change:** with a shared deadline, a late read would leave the write too little time, and a put that succeeds now would end with an unknown outcome.
