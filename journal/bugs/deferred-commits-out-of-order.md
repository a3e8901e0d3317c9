# A batch of deferred commits followed later messages

- **Found by** a model that reviewed the deferral, by reading.
- **Cause:** a batch that became due was appended to the outputs, which could already hold a later commit or certificate for the same replica. The replica then saw a gap. No answer was wrong.
- **Fix:** a due batch precedes the queued outputs.
- **Test:** `messages_to_one_node_stay_in_order`, now also at the batch's deadline.
