"""--export must override the same variable of a job file for a WASI task, as it does for a native one."""

from regressions.harness.pool import Pool

# (module
#   (import "wasi_snapshot_preview1" "environ_sizes_get" (func $sizes (param i32 i32) (result i32)))
#   (import "wasi_snapshot_preview1" "environ_get" (func $get (param i32 i32) (result i32)))
#   (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
#   (memory (export "memory") 1)
#   (func (export "_start")
#     (drop (call $sizes (i32.const 16) (i32.const 4)))
#     (drop (call $get (i32.const 64) (i32.const 1024)))
#     (i32.store (i32.const 0) (i32.const 1024))
#     (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 20)))))
PRINT_ENVIRONMENT_MODULE = bytes.fromhex(
    "0061736d0100000001120360027f7f017f60047f7f7f7f017f60000002730316776173695f736e617073686f745f70726576696577311165"
    "6e7669726f6e5f73697a65735f676574000016776173695f736e617073686f745f70726576696577310b656e7669726f6e5f676574000016"
    "776173695f736e617073686f745f70726576696577310866645f77726974650001030201020503010001071302066d656d6f72790200065f"
    "737461727400030a270125004110410410001a41c00041800810011a4100418008360200410141004101411410021a0b"
)


def get_variable(environment_block, name):
    """Returns the first value of `name`, as getenv of wasi-libc (C, Rust, Python) and os.Getenv of Go do."""
    entries = environment_block.decode().split("\0")
    return next(entry.partition("=")[2] for entry in entries if entry.startswith(f"{name}="))


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_json=False, is_text=False) as pool:
        pool.start_all()
        pool.write_file("fit.wasm", PRINT_ENVIRONMENT_MODULE)
        pool.write_file(
            "fit.toml", 'program = "fit.wasm"\n' + ("" if is_control else 'export = { MODEL = "linear" }\n')
        )
        submission = pool.run_command("job", "submit", "fit.toml", "--export", "MODEL=cubic", "--wait")
        if submission.returncode == 2 and not is_control:
            return None
        output = pool.run_checked("job", "results", "fit.toml").stdout
        value = get_variable(output, "MODEL")
        return (
            value != "cubic"
            and f"expected getenv(MODEL) = cubic from the flag, got {value} (environment: {output[:26]!r})"
        )


def test_wasi_export_override_ignored(is_control):
    violation = check_system(is_control)
    assert not violation, violation
