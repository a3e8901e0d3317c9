# A Rust panic aborted the Python interpreter

- **Found by:** a model, by reading.
- **Cause:** Wheels used the release profile, which has `panic = "abort"`.
- **Fix:** They use the profile `python`, which unwinds. A panic on a Python thread raises `PanicException`. One in an operation raises
  `JesperError`; by reading, an asyncio caller would otherwise wait for ever. Wheels lack the feature `simulation`, and so its switches.
- **Cost:** Unwinding code in the wheel, which was not measured. A client whose background task has panicked can fail until it is replaced.
- **Test:** `scripts/test-install-python` causes a panic in an argument's conversion. No way to make an operation panic is known.
