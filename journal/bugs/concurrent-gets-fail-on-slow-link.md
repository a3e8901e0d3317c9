# Concurrent gets timed out on a slow link

- **Found by** a model reading the code. At 10 Mbit/s, 28 of 40 gets of 900 kB then failed.
- **Cause:** a get or a range has no known size, so only 1 s of its time behind the other replies was excluded from its timeout.
- **Fix:** the verified bytes of such reads count as expected bytes for the requests that were waiting, up to 1 MiB per concurrent read.
- **Rejected:** expecting 1 MiB for every get in advance, because one slow node could then delay small gets.
- **Cost:** until the first reply is verified, gets are still hedged, so the test's batch takes two to three times its transfer time.
- **Test:** `test_concurrent_gets_fail_on_slow_link`.
