# The reservation of an erasure period blocked later certificates

A model that tested 0.5.0 found it. One lab reserved the next version for such a certificate, whose publication did not end the reservation.

- **Cause:** activations and the periods of removed labs do not raise the number of certificates.
- **Fix:** they get no reservation, at either level.
- **Cost:** none.
- **Tests:** the scenarios `remove_lab_after_extension` and, for level 5, `reserve_unordered_decisions`.
