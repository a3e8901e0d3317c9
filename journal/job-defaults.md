# Jobs: result files, an environment's programs, and the default verification

A model that used release 0.4.1 as a researcher got three wrong or empty results without an error. Each has the same form: the
product guessed that the user knew a rule.

| Trial | Result |
|---|---|
| Four tasks of a Slurm script write `result_$SLURM_ARRAY_TASK_ID.csv` | `completed: 4 of 4`, and four outputs of 0 bytes |
| `pip --version` in a conda environment, with `--verify all` | The worker's pip 23.0.1 instead of the environment's 26.2.1 |
| Any job with the default `--verify 5%` | 95% of the outputs are one other lab's word |

## Result files

The working directory was `/tmp`, so results and temporary files looked the same. It is now `/output`, and a file that remains there fails the task.

| Option | Verdict |
|---|---|
| Warn if standard output is empty and files exist | A script that prints a progress line still loses its results. A warning is no fix |
| Let the sandbox's shell list the directory | Its only channel to the node is the exit status, which the program shares |
| Count the inodes of the tmpfs | Names no file, and fails a task for an empty `logs/` |
| **The node lists `/proc/PID/root/output`** | Chosen. The supervisor already waits between the end of the output and its exit, so the check has no race with the program. A directory handle keeps a background process from leading it out by a link |

`--discard-files` is not part of the job id, because it changes no output. A failed job therefore continues with that flag, and a job of an
earlier release keeps its id. Putting it into `TaskDefinition` would have changed the stored specification and every id. It is a last byte of the job's summary instead.
A summary without that byte is strict too: a queued job of an earlier release fails with the file's name, and one resubmission continues it.

## An environment's programs

If `execve` fails with `ENOENT` because an interpreter is missing, dash and `execvp` continue along `PATH`. `command -v` still prints the environment's program.
Only a virtualenv's Python scripts were relocated. The same fallback existed for Perl and R scripts, links into `libexec`, scripts above 1 MiB, a `#!` line with a
carriage return, an executable with its own dynamic loader, and an archive of a directory without Python, whose `bin` was not on `PATH` at all.

| Option | Verdict |
|---|---|
| Also mount the environment at its original path | Would repair paths inside files too. But an archive does not record that path, it can collide with `/tmp` or `/usr/lib`, and workers would learn it |
| Replace a broken program by one that exits with 127 | Accepts more environments, but `broken \| head` still succeeds with a wrong output |
| **Rewrite the `#!` lines that name a file of the environment, and refuse the rest** | Chosen. Only programs on `PATH` count: Python's own library has scripts with `#!/usr/local/bin/python` |

The submitter cannot know whether a worker has `/usr/bin/tclsh`. The worker therefore checks again, which also covers environments that earlier releases uploaded.
It declines only if it has a program of the same name, because an unused script would otherwise keep a job queued for ever.
An environment whose scripts are now rewritten has other contents, so its job gets a new id.

## Verification

The default is `--verify all`, which doubles the compute. Sampling catches a lab that is often wrong, but a user reads "accepted" as "checked".

## Review

A model that did not write this reviewed it. A conda environment with Python, Perl and jq ran its own programs as a directory and as an archive, and so did
a virtualenv and a `pip --target` directory. A script job and a virtualenv job of 0.4.1 kept their ids with `--verify 5%`; the `pip --target` job got a new one.

It found that results were still discarded silently. `HOME` was `/tmp`, and `SLURM_SUBMIT_DIR` was unset, so the usual `cd $SLURM_SUBMIT_DIR` changed to `/tmp`.

| Option | Verdict |
|---|---|
| Only set `SLURM_SUBMIT_DIR` | Leaves `~/results` and `cd $SCRATCH` |
| `HOME=/output` | Each library's `~/.cache` would fail the task, and appear in `tar c .` |
| **`HOME=/home`, checked like `/output` except for its hidden entries** | Chosen. `SLURM_SUBMIT_DIR` and `TMPDIR` are set too, so that `cd` to either stays out of `/home` |
