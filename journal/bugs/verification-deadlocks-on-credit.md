# Results that waited for reruns used all credit

- **Found by** a model acting as tester: four jobs with `%4096 --verify all` stopped after about 3,300 results.
- **Cause:** first runs and reruns competed equally for slots, so unaccepted results accumulated until workers declined both.
- **Fix:** a job pauses its first runs while 32 reruns wait for a slot. Workers' rules are unchanged: exempting reruns would let any requester bypass its credit.
- **Cost:** a slot can stay idle while reruns wait for other labs. By reading, first results of eight hours each can still use all credit.
- **Test:** `test_verification_deadlocks_on_credit`.
