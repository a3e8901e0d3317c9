# A KeyboardInterrupt left other asyncio calls pending

- **Found by:** a model acting as tester.
- **Symptom:** Up to 1,984 of 4,000 gets never ended after the loop ran again.
- **Cause:** `deliver_results` took all results and returned at the first Python exception.
- **Fix:** It resolves every future, and then raises the first exception.
- **Cost:** None.
- **Tests:** `test_interrupt_drops_other_results`,
  `test_an_interrupted_delivery_resolves_the_other_futures`.
