# A vote that a disk had lost still elected a leader

`lost_vote_counts`. With five replicas, as the directory has, a [recall](bug-snapshot-during-a-cut.md) may end without one of the other four.
That one could be a candidate, holding a vote that the rebooted disk had lost and that nobody else knew of. The voter went back to the old leader and helped it commit.
One more vote then elected the candidate, without those turns.

That last vote must come from a replica that answered the recall, and so has saved the voter's new boot. Every vote now names the boots that its sender knows of,
and a candidate gives up an election in which any vote is from an earlier one. These are the crash vectors of Michael, Ports, Sharma and Szekeres (DISC 2017).

The test is `TestBugLostVoteCounts`. It costs about 12 bytes on a vote for each replica that has ever rebooted, and one more election if a voter reboots in the middle of one.

To spend one more term in the recall was considered. A candidate can be any number of terms ahead.
