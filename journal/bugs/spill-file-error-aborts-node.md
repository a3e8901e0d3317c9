# One error in the spill file stopped the node

- **Found by:** A model acting as tester.
- **Symptom:** One flipped bit or `EIO` in the unnamed file of lineages aborted the process.
- **Cause:** The file had one copy of each value, which was read once.
- **Fix:** It holds each page twice. A read tries each copy four times, and restores the first from the second.
- **Rejected:** Reading the archive again would cover only one of the file's three users.
- **Cost:** The file is twice as large. If both copies fail, the node still stops, and a restart rebuilds the file.
- **Tests:** `test_spill_file_error_aborts_node`, `any_corrupt_page_is_replaced_by_its_copy`. `corrupt_value_is_not_returned` now corrupts both copies.
