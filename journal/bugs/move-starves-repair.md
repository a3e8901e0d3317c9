# A move for balance could starve a repair

- **Found by:** a model acting as reviewer, from the code, before any release had the bug.
- **Symptom:** In a test of the transfer budget, a repair sent no page while a busy source also sent a move to the same lab.
- **Cause:** A move's page counts up to 100 times against its lab's debt, and repairs waited for the same debt. Shards send in a fixed order, so the move could take every turn.
- **Fix:** The surcharge is repaid last, and only moves wait for it. A lab's share is unchanged.
- **Tests:** `surcharge_of_a_move_does_not_delay_a_repair_for_the_same_lab`.
