# A client reported a namespace as absent after its new creation

- **Found by:** a model acting as tester, as a lead.
- **Symptom:** A call that began after the creation got `NamespaceNotFound`, which the gateway answers with 404.
- **Cause:** It shared an existence check that had begun before the creation.
- **Fix:** Each call reads a reported deletion again.
- **Cost:** One more read for a deleted namespace.
- **Tests:** `a_call_after_a_recreation_ignores_an_earlier_existence_check`.
