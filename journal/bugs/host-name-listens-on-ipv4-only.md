# A node with a host name listened on IPv4 only

- **Found by** a model reading the code. A pool whose host names had only IPv6 addresses then refused every connection.
- **Cause:** `node add` derived the listen address `0.0.0.0` for a host name.
- **Fix:** it derives `[::]`. That listener also accepts IPv4, and falls back to `0.0.0.0` if no IPv6 socket can be created. An existing `node.toml` keeps its address.
- **Test:** `test_host_name_listens_on_ipv4_only`. It does not cover the fallback.
