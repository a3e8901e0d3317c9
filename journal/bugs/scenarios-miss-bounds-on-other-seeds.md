# Four scenarios miss their bounds on seeds outside CI (open)

- **Found by:** a run of all 429 scenarios on seeds 1000 to 1009. 5 of 4,290 runs failed. 2,000 random seeds and 400 with `--mass-loss` passed.
- **Symptom:** A division is incomplete or a put takes 867 ms, an overloaded pool saves 175 of 195 updates a second, a read with five replicas causes a barrier, or an upload is too slow. None is a loss or a wrong answer.
- **Cause:** Not examined. To see whether the fixes of 0.6.0 caused them, we ran seeds 2000 to 2099 before (`fc031e15`) and after them:

| Scenario | Failures before | Failures after |
|---|---|---|
| `divide_group_on_busy_replicas` | 12 | 12 |
| `overload_all_machines` | 1 | 4 |
| `read_through_barriers` | 2 | 0 |
| `upload_with_slow_relay` | 0 | 1 |

These counts are too small to show a difference.

- **Test:** `jesper-sim --scenario divide_group_on_busy_replicas --seed 2000 --count 100`.
