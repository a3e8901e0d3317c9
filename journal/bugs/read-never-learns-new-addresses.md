# A read waited for old addresses instead of asking for new ones

- **Found by:** a model acting as tester.
- **Symptom:** After three members moved, reads with a timeout of 5 s or less always failed.
- **Cause:** A read whose calls were all overdue never woke up to start a discovery, and a discovery asked random nodes at their old addresses.
- **Fix:** Such a read wakes every 250 ms, and a discovery also asks the last member that answered.
- **Cost:** One more request per discovery.
- **Tests:** `test_read_never_learns_new_addresses`, `a_read_accepts_a_node_list_from_two_labs_but_not_from_one`.
