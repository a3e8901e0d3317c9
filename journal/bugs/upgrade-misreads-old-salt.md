# A salt of 0.1.0 was read as the name of a key generation

- **Found by:** a model acting as tester.
- **Symptom:** One private version in 2^32 that 0.1.0 wrote could not be decrypted after the upgrade.
- **Cause:** Release 0.1.0 took all salt bytes at random, and 0.2.0 reads a salt that starts with `JKG\x02` as a generation's id.
- **Fix:** If the named generation does not match the record's key commitment, a reader tries the first data keys. Writers never do.
- **Cost:** Each read of such a record still refreshes the membership. An upload with such an id that was open during the upgrade must be started again.
- **Tests:** `first_keys_decrypt_a_random_salt_with_the_generation_tag`.
