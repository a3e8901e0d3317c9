"""A WASI task must not be able to write an unlimited amount to its worker's own log."""

import time

from regressions.harness.pool import Pool

# Calls sock_shutdown(1, 1) of wasi_snapshot_preview1 200,000 times, and exits.
SOCKET_MODULE = bytes.fromhex(
    "0061736d01000000010a0260027f7f017f60000002280116776173695f736e617073686f745f70726576696577310d736f636b5f73687574"
    "646f776e0000030201010503010001071302066d656d6f72790200065f737461727400010a1e011c01017f03404101410110001a20004101"
    "6a220041c09a0c490d000b0b"
)
# (module (func (export "_start")))
EMPTY_MODULE = b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\x07\x0a\x01\x06_start\0\0\x0a\x04\x01\x02\0\x0b"
MAX_LOG_GROWTH_BYTES = 1 << 20


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_json=False, is_text=False) as pool:
        pool.start_all()
        pool.write_file("task.wasm", EMPTY_MODULE if is_control else SOCKET_MODULE)
        start = time.monotonic()
        print(
            pool.run_command(
                "job", "submit", "task.wasm", "--verify", "none", "--time", "60s", "--attempts", 1, "--wait"
            ).stderr
        )
        seconds = time.monotonic() - start
        log_bytes = max((pool.get_node_directory(node) / "node.log").stat().st_size for node in pool.nodes)
        if log_bytes > MAX_LOG_GROWTH_BYTES:
            return f"expected a node log below {MAX_LOG_GROWTH_BYTES} bytes, got {log_bytes} bytes from one task of {seconds:.1f} s"


def test_wasi_task_floods_node_log(is_control):
    violation = check_system(is_control)
    assert not violation, violation
