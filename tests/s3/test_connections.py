"""A gateway at its limit of connections."""

import contextlib
import http.client
import resource
from urllib.parse import urlsplit

from support import send_request, sign_headers

MAX_CONNECTIONS = 1024


def test_new_client_replaces_idle_connection_and_is_refused_beside_busy_ones(pool, s3, target):
    s3.put_object(**target, Body=b"data")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with pool.start_gateway() as gateway, contextlib.ExitStack() as stack:
        url = "{}/{Bucket}/{Key}".format(gateway.endpoint, **target)
        address = urlsplit(url)

        def open_connections():
            for _ in range(MAX_CONNECTIONS):
                connection = http.client.HTTPConnection(address.netloc, timeout=60)
                yield stack.enter_context(contextlib.closing(connection))

        headers = sign_headers("GET", url)
        for connection in open_connections():
            connection.request("GET", address.path, headers=headers)
            assert connection.getresponse().read() == b"data"
        assert send_request("GET", url, headers) == (200, b"data")
        stack.close()

        put_headers = sign_headers("PUT", url) | {"Content-Length": "1", "Expect": "100-continue"}
        for connection in open_connections():
            connection.request("PUT", address.path, headers=put_headers)
            assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")
        status, body = send_request("GET", url, headers)
        assert status == 503 and b"<Code>SlowDown</Code>" in body
