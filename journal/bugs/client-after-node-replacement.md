# A client that only wrote could not read after nodes were replaced

- **Found by:** a model acting as tester.
- **Symptom:** Every read failed on a healthy pool in which two of the client's known nodes remained.
- **Cause:** An operation had its own copy of the membership refresh, which needed three labs and never accepted two. Saved writes never refreshed.
- **Fix:** An operation runs the ordinary refresh. A client also refreshes once when a new route has an unknown replica.
- **Cost:** That refresh can delay one operation by a quarter of its timeout and 0.5 s. One lab still confirms nothing, because it could lie with a replaced root key: an idle client that knows running nodes of fewer than two labs needs a current `pool.updates`.
- **Tests:** `test_client_after_node_replacement`, `a_read_accepts_a_node_list_from_two_labs_but_not_from_one`.
