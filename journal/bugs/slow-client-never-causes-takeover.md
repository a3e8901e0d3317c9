# A slow client's large put never replaced an unreachable writer

- **Found by** a model acting as a tester. Release 0.4.0 has it.
- **Symptom:** a client with an uplink of 1 Mbit/s cannot reach the writer. A put of 1 MB fails after a timeout of 60 s beside two healthy nodes of the owner; 300 kB are saved.
- **Cause:** the client reports the writer only after a redirect, and each redirect costs an upload of 8.5 s. A node ends a series of reports after a pause of 6 s, so none lasts the 2 s that a takeover needs.
- **Fix:** a write of at least 32 KiB repeats its report once after 2.25 s, without the value, unless another redirect has arrived. It probes the writer with the first report,
  and a reply cancels the repetition. The node's rule is unchanged: it counts reports for 6 s after a redirect.
- **Not built:** preflights on the redirecting node. The answer to a preflight abandons all open attempts, which is safe only while none of them carries the value.
- **Cost:** at most two more small requests per redirect. The value is still uploaded at least twice. The put now takes 20 s. At 2 Mbit/s with the default timeout and a cut during the upload, 3 of 3 puts were saved, against 1 of 3 before.
- **Tests:** `test_slow_client_never_causes_takeover`; the simulator's `disconnect_slow_client_from_writer`, which passed 0 of 18 seeds before and 1,000 of 1,000 after;
  `a_report_is_repeated_only_for_a_writer_that_has_not_replied_since` in jesper-client.
