# One owner's splits could stop other labs' nodes

- **Found by** a model acting as tester: 1,000 splits took an owner to 131 MB of load under a limit of 20 MB. By its calculation, 16,384 shards with 1.6 million inherited commits make a checkpoint's first frame exceed 4 GiB, which is a panic. That was not run.
- **Cause:** the load limit refused only commits, and the whole state of a checkpoint was one frame.
- **Fix:** a replica approves a split only if the successors fit in the owner's load limit. A file part continues in further frames after 1 MiB. A writer whose replicas report no space proposes moves before a split, which would otherwise block them.
- **Failed attempt:** refusing splits only for an owner past its limit. All 1,000 splits finished before a measurement showed that, so each approval now counts at once.
- **Cost:** an owner at its load limit on three replicas cannot split their shards. An owner that collects approvals before it uses them can reach twice the limit.
- **Tests:** `test_checkpoint_frame_size`, `a_long_file_part_spans_bounded_frames`, `a_long_frame_of_format_2_is_readable`.
