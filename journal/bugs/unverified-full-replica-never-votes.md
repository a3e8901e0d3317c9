# An unverified full replica never voted

- **Found by** a model, as a limit of [an earlier fix](restarted-full-replica-never-votes.md). Every reboot makes a store unverified, so after a reboot of two full replicas, reads were refused while the owner was down.
- **Cause:** an unverified log must cover the last heads of its peers, which a full replica cannot store. The same holds past an owner's load limit.
- **Fix:** the replica computes the lowest last counter with which the unchanged rule would verify its log, and the promise that it would restore. It votes at least those in reads. It stays unverified, and signs nothing.
- **Rejected:** storing that promise. A stored promise excuses a log from covering earlier terms, so the replica would verify itself.
- **Limit:** the vote covers all keys. If it names a commit in flight, it counts only once that commit or a later term is certified. Peers still count the replica as unverified.
- **Open:** a restarted full replica signs no promise. With two of them, a failed writer is not replaced, and writes and purges wait for it: the scenario `fail_over_with_two_restarted_full_replicas`, expected to fail.
- **Cost:** none. The replica no longer repeats its requests for log states while it is full.
- **Model:** `old_disks` with full replicas finds no hidden write or promise after two rollbacks. It rejects a vote without the compared heads, and one without the compared promises.
- **Tests:** `test_unverified_full_replica_never_votes`, and the scenario `reboot_full_replicas_without_owner`. `test_purge_after_reboot_of_full_replicas` checks purges in that state, and `test_reboot_past_load_limit` an owner past its load limit.
