# `user rotate` and `user add` dropped the config's settings

- **Found by:** two models that tested 0.5.0 and its successor.
- **Symptom:** After a rotation, `get --allow-stale` went below the client's watermark, because `state_directory` was reset. A new user lacked the lab's `proxy`, and reached no node.
- **Cause:** `issue_user` always wrote a default config.
- **Fix:** It keeps the settings of the config that it replaces. A new user gets the admin's `proxy`, `no_proxy` and `addresses`, and a new node the `addresses`.
- **Cost:** None. A user who has edited a copy outside the lab directory must still carry those edits over.
- **Tests:** `test_user_rotate_drops_watermarks`, `test_added_user_lacks_proxy`.
