# A job that 0.3.0 had deleted ran again

- **Found by** a model acting as tester: after two later jobs with its four files, its submission was accepted.
- **Cause:** only the newest 64 combinations of file versions were tried for the ids of earlier releases.
- **Fix:** a submission also tries each combination whose versions were the latest at one time. Their number is linear in the histories.
- **Cost:** with more than 64 candidates, a submission lists the lab's job ids.
- **Test:** `combinations_include_every_submission_of_a_long_history`.
