# pyarrow's decompressor skipped data after a failed read

- **Found by:** a model that tested 0.5.0.
- **Symptom:** A read that was repeated after an outage ended normally, with about 0.4 MB missing.
- **Cause:** Only a text wrapper, or a decompressor of fsspec or the standard library, made a failure last.
- **Fix:** It also lasts under a native library, under any `io` wrapper, and if the exception has left a method of another readable object. I first kept every failure until `seek`. That broke the documented repetition of a plain `read`, as `test_retried_read_skips_bytes` showed.
- **Test:** `test_pyarrow_decompressor_skips_data`, `test_any_stream_fails_until_a_seek`.
- **Cost:** Under such a stream, a read needs a `seek` before it is repeated.
