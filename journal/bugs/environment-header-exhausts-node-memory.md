# An archive header made a worker allocate unlimited memory

- **Found by:** A model acting as tester.
- **Symptom:** A 2.6 MB archive raised the node's memory by 530 MiB.
- **Cause:** The `tar` crate reads extension headers into memory.
- **Fix:** The headers of one entry are limited to 4 MiB, and count towards the declared size.
- **Cost:** Archives with larger headers are refused.
- **Tests:** `test_environment_header_exhausts_node_memory`, `unpacking_rejects_an_oversized_header`.
