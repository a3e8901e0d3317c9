# A failover's backlog waited for a second commit

- **Found by** `power_off_first_three_writers`, whose seed 0 missed the limit of 2 s by 20 ms after an unrelated change. Commit b0ea7ba8 fails it on 5 of 16 seeds.
- **Cause:** two writes search for the new writer, and the others follow the first that is saved. The two oldest writes were usually in the adopted log, so their answer was `AlreadyApplied`, which named no writer.
- **Fix:** that answer names the writer at once. Naming it after the confirming read gained less: 26 of 32 seeds passed, against 30 of 32 now.
- **Remaining:** seeds 25 and 28 were still 20 ms late, for [another reason](successor-copies-index-late.md).
