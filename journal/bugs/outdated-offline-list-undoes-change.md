# One lab replaces a confirmed offline change by an outdated copy's list (open)

A model that tested 0.5.0 found it. A lab added a user offline and published that. An outdated copy of its directory signed two changes offline, and another lab's node started with that list. The first user became invalid.

- **Cause:** nodes select a list and its key ring by their version. The ancestry in `lab.toml` is unsigned, and only the command checks it.
- **Considered, by reading; none was built:**

| Option | Why it is not enough |
|---|---|
| Keep the list out of a new node's `pool.updates` | That node starts only if it is listed, and `lab.toml` holds the same signature |
| Sign the ancestry, and let a node refuse a list that does not descend from its own | A node that missed the confirmed list accepts the outdated one, and then refuses the confirmed one for good |
| Accept an offline list from peers only once several labs report it | In a pool of six, the liar and the two labs that may miss a confirmed list are enough reports |

- **A fix that should work:** sign the ancestry, let nodes [vote](../confirmed-proposals.md) only for a list that descends from theirs, and accept an offline list only with a quorum's votes or several labs' reports.
  Clients and key rings need the same rule, without delaying a ring's revocations. There was no time for that.
- **Test:** `test_outdated_offline_list_undoes_change`, which is expected to fail.
