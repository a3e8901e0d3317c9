# A full key ring refuses changes (K70, needs a new format)

- **Found by:** a model, by reading, and reproduced with 0.3.0.
- **Symptom:** rotation 8,663 of a user with a 48-character name was refused, with 1,048,612 bytes in the ring. Two revocations and a root key rotation then still
  succeeded, because a revocation frees the user's grant.
- **Cause:** one signed object of at most 1 MiB holds every revoked key and every generation. Dropping a key would let an old list reinstate it, and dropping a generation
  would make values unreadable.
- **Fix:** none was coded. It needs a ring of several signed parts, or the re-encryption of old values.
- **Test:** `a_full_ring_accepts_a_revocation_and_refuses_a_larger_scope` covers the documented behavior.
