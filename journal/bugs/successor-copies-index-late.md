# A successor copied the index only once it campaigned

- **Found by** `power_off_first_three_writers`, in which seeds 25 and 28 of 32 missed the limit of 2 s by 20 ms.
- **Cause:** a node at which a write waits for a silent writer asks for reports and copies the index, unless it already follows the shard. When the first probe timed out, the node became the standby in its own view.
  It then counted as following, but had discarded the earlier reports, and nothing asked for new ones. The copy started after the quorum check instead of beside it.
- **Fix:** the node skips that step only after a request to learn, and starts from the reports that it has. 200 of 200 seeds pass.
