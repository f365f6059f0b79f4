# A leader counted the acknowledgements of a log that had forked from its own

`forked_log_is_acknowledged`.

**Who found it.** One of our testers saw two replicas send and reject the same appends for ever, beside a copy that had been vouched for. That run was not kept. A test showed it with two vouches within seconds, and it was not tried on real processes.

**How it showed.** The follower stayed on its own rows, and was not set aside. Worse, the leader committed an entry that only it had.

**The cause.** A follower acknowledges all that it has committed, without comparing. The leader [checked that](../recovery/bug-newer-disk-forks-a-vouched-majority.md) only if a vouch's leap lay between the two terms, since otherwise nobody has said which history is to go on.

**The fix.** A leader counts no acknowledgement of an entry that it has not, leap or none. Once it has committed an entry of its own term without that follower, a majority has its log. It then says so, and the follower sets its disk aside, to be kept until an operator deletes it.

**Test.** `TestBugForkedLogIsAcknowledged` and `TestForkedLogCommitsNothing`.

**Cost.** A field on an append, from cluster version 8. Below that the follower is not counted, but stays. A shard whose leader has no majority without forked replicas commits nothing.
