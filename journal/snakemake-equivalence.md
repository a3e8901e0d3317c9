# Snakemake rules give their local result

## Problem

A model that tested 0.5.0 found 12 workflows that differed from Snakemake's local executor, most with exit code 0. The plugin ran a rule's bare command and ignored
everything that it did not know. Now one test runs both executors and compares the directories, and another fails when Snakemake gains a directive that no case uses.
The options marked "not built" were rejected by reasoning; nothing here was timed.

| Question | Option | Outcome |
|---|---|---|
| Inputs | Run the command in `/input` | It is read-only. Not built |
| | **Copy them** | Costs space, so the plugin adds it to `--scratch` |
| Job ids | A new id only for a forced rule | A purge and a second checkout would still need their own rules. Not built |
| | **A new id for each run** | Snakemake alone decides what is current. A restart repeats the jobs that were active |
| Logs | Always saved files | Every log with a timestamp would fail the verification. Not built |
| | Cut, with a marker | A later rule would still read a part. Not built |
| | **Compressed in the task's log, or else a saved file** | Only long logs must be deterministic |
| `envvars` | Pass the declared ones, as other executors do | A token for a local download rule would reach other labs after an upgrade. Not built |
| | **Refuse unless `--envvars` names them** | One more flag. The first version also refused the idiom that passes the value in `params`, which discloses nothing new and is now accepted |
| Background writers | Wait for an inherited pipe | A forgotten `sleep` would hold the task until its time limit. Not built |
| | **Poll `/proc` for files that are open for writing** | An idle process delays the task by `--latency-wait` |

The first version passed its script as `wrap`, which is one argument of at most 128 KiB. The case with a long command showed that; a few hundred inputs would have too. It is now a program file.

## What still differs

Nothing tells before a run which undeclared files or variables a command uses, so those stay absent. A declared input that is a link out of the working directory arrives as its target.
The sandbox fixes the times and owners that `tar` writes, because reruns could not agree otherwise. A failed rule's `log` files get the end of the task's log.
