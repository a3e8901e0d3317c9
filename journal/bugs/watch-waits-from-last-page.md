# A change during a pass of several pages arrived up to 30 s late

- **Found by:** a model, by reading.
- **Symptom:** A key of the first page that changed before the last page was read woke no request.
- **Cause:** The task waited from the last page's sequence.
- **Fix:** It waits from the lowest mark of its range.
- **Cost:** One more read after a pass during which the range changed.
- **Tests:** `a_feed_wakes_for_a_change_to_an_earlier_page_of_its_pass`.
