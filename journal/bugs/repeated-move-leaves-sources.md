# A repeated `mv --no-clobber` left sources behind

- **Found by** a model that tested release 0.5.0.
- **How it showed:** After an interruption, up to 467 of 20,000 keys stayed in both directories, with exit code 0.
- **Cause:** It skipped every key whose destination existed, also its own copy.
- **Fix:** If the destination has the size, metadata and contents of the source, the move deletes the source. That reads both values once.
- **Test:** `repeated_mv_without_clobbering_deletes_only_the_sources_that_are_copied`.
