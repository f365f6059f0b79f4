# A hand-over timed out while its heir was syncing, again and again

`hand_over_times_out_before_heir_asks`. It came with the fix for [`leader_elected_twice_in_one_term`](bug-leader-elected-twice-in-one-term.md), and was in no release.

**Who found it.** One of our testers, attacking that fix.

**How it showed.** Every sync of three nodes took 0.8 s. One was paused, and woke. With all nodes up, a shard that was being handed back then answered nothing for up to 64 s.

**The cause.** Raft gives a hand-over up after 1.5 s, which now had to cover the heir's sync of its new term too. So the leader went on, and appended. The heir's
request then deposed it, and was refused for lacking that entry. The next leader handed over again.

**The fix.** An heir that stands answers none of its leader's heartbeats. So a leader that has given the order holds back for as long as its heir is silent, up to 4 s,
unless that node's port is closed or gossip has given it up (`internal/replication/heir.go`).

**Test.** `TestBugHandOverTimesOutBeforeHeirAsks`, which `make sabotage` uses, and `TestHandOverEndsThoughItsHeirNeverAsks`. In four runs of the tester's script no heir was refused, and no send waited over 7.2 s.

**Cost.** If an heir is cut off or paused just as it is told to take over, the shard stands still until gossip notices, and for 4 s at most. That was 1.5 s.

**What is left.** An heir whose disk stalls for longer than that still costs an election.
