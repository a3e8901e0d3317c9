"""An S3 server that does no work, so that a transfer against it shows the limit of the client.

It discards request bodies, and serves each key from the input file with the same base name.
"""

import contextlib
import re
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs

ETAG = f'"{"0" * 32}-1"'


class NullServer(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, input_directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), NullHandler)
        self.input_directory = input_directory
        self.metadata_by_path: dict[str, dict[str, str]] = {}


class NullHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: NullServer

    def do_PUT(self) -> None:
        self.accept_upload()
        self.send_head(200, 0, {})

    def do_POST(self) -> None:
        self.accept_upload()
        # This answers both CreateMultipartUpload and CompleteMultipartUpload.
        self.send_result(f"<UploadId>1</UploadId><ETag>{ETAG}</ETag>")

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        if prefixes := parse_qs(query).get("prefix"):
            return self.send_listing(prefixes[0])
        if (metadata := self.server.metadata_by_path.get(path)) is None:
            return self.send_head(404, 0, {})
        input_path = self.server.input_directory / Path(path).name
        size = input_path.stat().st_size
        start, end = 0, size
        if match := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            start, end = int(match[1]), min(size, int(match[2] or size) + 1)
            self.send_head(206, end - start, metadata | {"Content-Range": f"bytes {start}-{end - 1}/{size}"})
        else:
            self.send_head(200, size, metadata)
        if self.command == "GET":
            with input_path.open("rb") as file:
                self.connection.sendfile(file, start, end - start)

    do_HEAD = do_GET

    def accept_upload(self) -> None:
        metadata = {name: value for name, value in self.headers.items() if name.lower().startswith("x-amz-meta-")}
        self.server.metadata_by_path.setdefault(self.path.partition("?")[0], {}).update(metadata)
        remaining_bytes, buffer = int(self.headers.get("Content-Length", 0)), memoryview(bytearray(1 << 18))
        while remaining_bytes and (byte_count := self.rfile.readinto(buffer[:remaining_bytes])):
            remaining_bytes -= byte_count

    def send_listing(self, prefix: str) -> None:
        entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>1970-01-01T00:00:00Z</LastModified></Contents>"
        paths = self.server.input_directory.iterdir()
        self.send_result("".join(entry.format(prefix + path.name, path.stat().st_size) for path in paths))

    def send_result(self, xml: str) -> None:
        body = f"<Result>{xml}</Result>".encode()
        self.send_head(200, len(body), {})
        self.wfile.write(body)

    def send_head(self, status: int, content_length: int, headers: dict[str, str]) -> None:
        self.send_response_only(status)
        common_headers = {
            "Content-Length": str(content_length),
            "ETag": ETAG,
            "Last-Modified": self.date_time_string(0),
        }
        for name, value in (common_headers | headers).items():
            self.send_header(name, value)
        self.end_headers()


@contextlib.contextmanager
def start_null_server(input_directory: Path) -> Iterator[str]:
    """Yields the endpoint of a running server."""
    with NullServer(input_directory) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
