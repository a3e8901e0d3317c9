# An archived virtualenv with hard-linked scripts failed on every worker

- **Found by:** A model acting as tester.
- **Symptom:** Workers could not unpack the environment.
- **Cause:** Submission moved a rewritten script behind the hard link to it. A hard link in `bin` to a script elsewhere kept its
  `#!` line.
- **Fix:** A hard link is examined like a copy of its target, and becomes one if either is rewritten.
- **Cost:** One more pass over an archive with hard links in `bin`.
- **Tests:** `test_environment_hard_link_fails`, `hard_link_in_bin_to_a_script_elsewhere_is_relocated`.
