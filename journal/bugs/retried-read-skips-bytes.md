# A file's repeated `read` skipped bytes

- **Found by:** a model acting as tester.
- **Symptom:** After `UnavailableError`, the next `read` continued at the next chunk boundary.
- **Cause:** `io.BufferedReader` drops the bytes that it has collected when a raw read raises. `readline`, `readlines`,
  `readinto` and iteration do the same.
- **Fix:** Each read method of `ObjectReader` restores its position after an exception.
- **Cost:** A Python call and a lock per read, which slows iteration over short lines.
- **Tests:** `test_retried_read_skips_bytes`, `test_a_failed_read_keeps_its_position`.
