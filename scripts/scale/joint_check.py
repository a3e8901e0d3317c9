"""Checks the histories of all client machines together.

Every check concerns one owner, so client N receives and checks all operations on the owners of partition N. No
machine holds the whole history, and only the verdicts are written to the output directories.
"""

import gzip
import json
import subprocess
import sys
import threading
import time
from contextlib import closing
from http import HTTPStatus
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

CLOCK_PROBE_COUNT = 8
CLOCK_PROBE_TIMEOUT_SECONDS = 5
EXCHANGE_TIMEOUT_SECONDS = 300


class JointCheck(ThreadingHTTPServer):
    """Serves this machine's clock and receives histories. It authenticates nobody, so use a private network."""

    request_queue_size = 128

    def __init__(self, hosts: list[str], part: int, port: int, directory: Path) -> None:
        super().__init__((hosts[part], port), RequestHandler)
        self.hosts, self.part, self.port, self.directory = hosts, part, port, directory
        self.clock_origin_ns = time.time_ns() - time.monotonic_ns()
        self.offset_bounds_us: list[int] = []
        self.received_offsets: dict[Path, str] = {}
        self.all_received = threading.Event()
        directory.mkdir(exist_ok=True)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def get_time_us(self) -> int:
        """Like the clock of `jesper-bench`, this one ignores steps of the system clock after its start."""
        return (self.clock_origin_ns + time.monotonic_ns()) // 1000

    def measure_clock_offset(self) -> None:
        """Records bounds of the first client's clock minus this one. They do not assume symmetric delays."""
        lower_bounds, upper_bounds = [], []
        with closing(HTTPConnection(self.hosts[0], self.port, CLOCK_PROBE_TIMEOUT_SECONDS)) as connection:
            for _ in range(CLOCK_PROBE_COUNT):
                sent_us = self.get_time_us()
                connection.request("GET", "/")
                with connection.getresponse() as response:
                    reference_us = int(response.headers["Time-Us"])
                lower_bounds.append(reference_us - self.get_time_us())
                upper_bounds.append(reference_us - sent_us)
        self.offset_bounds_us += [max(lower_bounds), min(upper_bounds)]

    def send_histories(self) -> None:
        self.measure_clock_offset()
        offset = f"{min(self.offset_bounds_us)}:{max(self.offset_bounds_us)}"
        for partition, host in enumerate(self.hosts):
            body = gzip.compress((self.directory / f"{partition}.jsonl").read_bytes(), compresslevel=1)
            try:
                with closing(HTTPConnection(host, self.port, EXCHANGE_TIMEOUT_SECONDS)) as connection:
                    connection.request("PUT", "/", body, {"Part": str(self.part), "Clock-Offset-Us": offset})
                    connection.getresponse()
            except OSError as error:
                print(f"cannot send partition {partition} of the history to {host}: {error}", file=sys.stderr)

    def check_partition(self) -> dict[str, Any]:
        """Returns the verdict on this machine's partition. If a history is missing, the check is partial."""
        is_complete = self.all_received.wait(EXCHANGE_TIMEOUT_SECONDS)
        offsets = dict(sorted(self.received_offsets.items()))
        options = [f"--clock-offsets-us={','.join(offsets.values())}", *([] if is_complete else ["--partial"])]
        command = ["jesper-bench", "check", "--json", *options, *map(str, offsets)]
        verdict = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
        return {
            **verdict,
            "violations": verdict["violations"][:20],
            "is_complete": is_complete,
            "partition_count": len(self.hosts),
            "offset_bounds_us": [min(self.offset_bounds_us), max(self.offset_bounds_us)],
        }


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: JointCheck

    def do_GET(self) -> None:
        self.send_response_only(HTTPStatus.NO_CONTENT)
        self.send_header("Time-Us", str(self.server.get_time_us()))
        self.end_headers()

    def do_PUT(self) -> None:
        path = self.server.directory / f"from-{int(self.headers['Part']):04}.jsonl"
        path.write_bytes(gzip.decompress(self.rfile.read(int(self.headers["Content-Length"]))))
        self.server.received_offsets[path] = self.headers["Clock-Offset-Us"]
        self.send_response_only(HTTPStatus.NO_CONTENT)
        self.end_headers()
        if len(self.server.received_offsets) == len(self.server.hosts):
            self.server.all_received.set()
