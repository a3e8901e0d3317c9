# An owner and one accomplice serve a stale value

**Found** by a model acting as tester, on real processes. **Fixed** by the [read barrier](../read-barrier.md), which leaves only the fork. The rest of this entry is the earlier, wrong decision to keep the rules.

**Symptom.** The writer and one replica vote that nothing has changed, two honest replicas lag, and the client reaches no honest holder. It gets the old value, and no evidence exists.

**Cause.** Two quorums of four among six members can share only the two liars.

**Attempt.** An earlier model checked all eight combinations of four or five receipts, and of promises and votes with or without the owner.

| Rules | Result |
|---|---|
| Today's | The old head is served. |
| Reads need four replicas | This stops the test's two liars. But the owner starts a term on the old head with the accomplice and the two lagging replicas, and that head is served. |
| Term starts need four replicas too | The owner certifies a fork with the same three, and that head is served. The fork convicts the owner later, but not the accomplice. |
| Writes need five receipts | Safe |

So no rule for reads or term starts prevents it while a write counts as saved on three of five replicas. Five receipts would stop writes whenever two members are down:
11% of shards instead of 1.6% with a tenth of the nodes down. Four replicas per read would refuse reads of 8% of shards, and only change the attack. Neither was adopted.
Restricting group ids does not help either, because an owner with a dozen groups reaches most labs by chance.

**Conviction** by transferable evidence is not possible for today's two attacks:

- A stale vote is unsigned. Signed, it would be a true statement about an earlier time. The reader has not seen the later head, so it cannot bind the vote to a time after it.
- For a dropped write, the accomplice's receipt contradicts its later promise. An honest replica with an old disk signs the same pair, and an honest lab must never be convicted. The same holds
  for the owner. The pair therefore only stops the range.

The two can hide only the owner's own records, which the owner can also overwrite openly.

**Tests.** `test_owner_and_accomplice_serve_stale_value`, the scenarios in `two_liars.rs`, and the model's tests.
