# Which files are a job's result

## Problem

A model that tested release 0.5.0 showed 18 ways to get another job's bytes, or damaged ones, as a job's result. A prefix was treated as if it belonged to one job, a digest was
checked once, and downloads had two code paths. The options marked "not built" were rejected by reasoning; nothing here was timed.

## The order of two jobs

| Option | Outcome |
|---|---|
| A submission cancels active jobs with an overlapping prefix | Also stops jobs that share a prefix but no file. Not built |
| The later job waits for the earlier one | The corrected job waits for the wrong one, which may be stuck. Not built |
| Compare the submission times | Safety would depend on users' clocks. Not built |
| A counter of the lab, stored in each file | A resubmission cannot raise it without rewriting every file, and an accepted loss can reset it. Not built |
| **Each file names its job, and a submission records which active jobs it follows** | No further write without a concurrent job. Only a real collision fails the earlier job |

The first design missed that an unchanged file gets no new version, and so keeps the name of an old job. The same holds for skips and restorations. All three now pass through
`FileWriter`, which rewrites such a file while an earlier job is active.

Two submissions that overlap in time can be unordered; each job's successors and downloads still get its own versions. One window remains: the scheduler of an earlier job
stalls between its checks and its put, that job leaves the queue without that file, and a later job then keeps the key's version because the contents are unchanged.

## Files that no predecessor saved

Omitting them gives the right total for the guide's pipeline. But two halves of an array under one prefix, of which `--after` names the last, look exactly like a shrunken
array, also by name. Omitting would silently halve that total, so the job fails instead.

A user's own put over a predecessor's file stays an input of a later submission, because a changed input is documented to give a new job. A job that waits ignores it.

## Cancellation

| Option | Outcome |
|---|---|
| Delete the queue record, then rewrite the summary | A reader between both writes sees `cancelled`, and later `completed`. Not built |
| A new field in the summary | Release 0.5.0 cannot decode it. Not built |
| **The cancellation is an outcome with a reserved error text** | One conditional write decides, also against a scheduler of 0.5.0 |

That write is refused at the quota, where a cancellation must still work. It then only dequeues the job, and the scheduler reads the queue before it writes an outcome.
Full disks refuse it as unavailable, and the scheduler's client retries such a write, so there the command dequeues the job but does not report success.

The client could finish interrupted saves itself, but it may lack the write permission, and would move up to 1 GiB per task. So the scheduler does.

## The directory of a download

A marker file would tell exactly which files an earlier download wrote, but `sync` would upload it, and earlier downloads lack it. Saved files always lie in subdirectories, so every file
in one must be the job's own. Python had no download and returned addresses, which read the latest version; it now shares this one.
