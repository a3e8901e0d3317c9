# The cost of release 0.6.0

## Question

Every write now needs recent membership answers of three replicas, each batch records its log position in the node directory, and each answered probe has a further frame.
Do these cost the main job anything? And does the fix of the [dial convoy](bugs/dial-convoy.md) hold on 32 cores, where the refusals were found?

## Method

Release builds of 6abd8f41 (0.5.0) and 37e782cd, alternately and three times each, on a 32-core AMD EPYC machine that ran nothing else. Both commands check every answer.
37e782cd has the speed changes of fc031e15 and the fixes of stores, purges, certificates and revocations, so the figures are of both together. It lacks the decoding bounds.

```sh
jesper-bench --json run peak --labs 60 --rate 20000 --duration 14s --seed 1
python3 benchmarks/main_job.py target/release/jesper-bench --rates 25000 --preload 500000 --seconds 20 --warmup 15s
```

| | 6abd8f41 | 37e782cd |
|---|---|---|
| Cold, 20,000/s: puts refused | 41,997; 37,628; 40,432 | 0; 0; 0 |
| Cold: put p99, ms | A timeout in all three | 211; 180; 244 |
| Cold: get p99, ms | 9,306; 6,357; 7,209 | 291; 221; 246 |
| Warm, 25,000/s: put p99, ms | 160; 127; 145 | 152; 154; 143 |
| Warm: slowest owner's p99, ms | 170; 141; 158 | 164; 166; 156 |
| Warm: node CPU per update, µs | 676; 671; 676 | 680; 677; 680 |

## Result

The warm figures overlap, except for 0.7% more CPU time on the nodes. The cold start refuses nothing. Its slowest owner was not recorded.

Not measured: round trips between sites, where the first write after an idle minute takes a second one; and the erasure of trimmed values, which can rewrite the whole log in one retention pass.
