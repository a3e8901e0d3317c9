# A failover that needed three campaigns took over 3 s

- **Found by** the simulator: `withhold_promise_beside_higher_one` failed at seed 11. Later changes moved the seeds, and 2,000 of them passed without a fix.
- **Cause:** a replica reported a far higher promise only after the first quorum check, and one report raises a term by at most 1,000. Each of the two ended campaigns was followed by a random delay of up to 600 ms.
- **Fix:** a campaign that only one member's claim ends is repeated at once. It has lasted a second, in which a competing candidate would have reached a second member. The limit on a term's step stays, because it stops a liar.
- **Cost:** none.
- **Test:** the scenario `report_higher_promise_late` forces that order. It failed 100 of 100 seeds before.
