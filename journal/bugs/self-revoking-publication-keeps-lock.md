# A publication that revoked its own key kept the membership lock

- **Found by** a model acting as tester: after the old admin key had published an offline `user rotate admin`, the lab's next command waited for 10 s.
- **Cause:** nodes denied the release to the revoked key.
- **Fix:** a node drops the locks of invalid keys before it handles a lock request.
- **Cost:** one membership lookup per held lock and request.
- **Test:** `test_self_revoking_publication_keeps_lock`.
