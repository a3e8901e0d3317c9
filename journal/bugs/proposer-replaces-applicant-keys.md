# The first sponsor replaced an applicant's keys

A model that tested 0.5.0 found it. It edited the node and user keys in the certificate. The other sponsors saw the true name and id, and it then wrote as that lab.

- **Cause:** an admission held the node list without the applicant's signature, and nothing verified its rotations.
- **Fix:** the file holds that signature. Every sponsor verifies it, and from level 6 on every node and verifier. `pool sign` also prints the weight cap.
- **Cost:** all sponsors of an admission need the new program.
- **Tests:** `test_proposer_replaces_keys_of_applicant`, `admission_needs_the_applicants_signature_on_its_list_and_rotations`.
