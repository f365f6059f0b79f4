# With many shards, the status counted too many as unavailable

`status_overcounts_unavailable`. **Fixed,** first up to about 2,000 shards, and [in cluster version 11](#exact-for-any-number) for any number, together with `history_takes_gossips_room`. It lost nothing, and erred only towards caution.

**How it showed.** [With 200 shards on 7 nodes](bug-true-disk-waits-for-retired-disk.md), two of them down and one waiting after a reboot, the status counted 63 shards as unavailable where 56 were.
The admission of an empty disk asks the same question, so it could be put off for a shard that has its majority. Both end when the replica stops waiting.

**Cause.** A node gossiped the shards in which its replicas wait as 64 bits, by the shard's id modulo 64. So a replica that waited took the vote of others on its node with it.

**Fix.** From cluster version 5 on, the profile also has the exact set: a bit for each id or the gaps between the ids, whichever is shorter. The 64 bits are still sent.
A reader goes by them alone if the set is missing or unreadable, as a build of version 4 does. A node leaves the set out if its profile could pass 512 bytes with it.
So no reader ever takes a waiting replica for a vote.

**Tests.** `TestUnavailableShardsAreCountedExactlyAmongMany` has 100 shards on five nodes. It counts 50 of 50, and 54 while one node speaks only version 4. `internal/membership/shards_test.go`
checks sizes, with names of up to 460 bytes, and that no waiting replica is ever missed.

**Cost.** A field in gossip, held back until version 5. While replicas wait, it takes 4 or 5 bytes and then about one for each of them, or one for eight shards if that is less. The profile now also changes
when a replica stops waiting whose bit another still sets, but no more than once a second, as before.

**What was left.** If names and addresses take 200 bytes, the set is exact for any number of waiting replicas among 2,048 shards, and for 150 on one node among all 16,384. With more of both it may not fit,
and the count errs as before until enough have stopped waiting (`TestBugStatusOvercountsUnavailable`). No encoding fits every such set in a profile. To number only the node's own replicas would reach further,
but a reader with another version of the table would then count a waiting replica as a vote, and that error can retire a disk that is needed. A call to each waiting node would be exact,
but would make the status depend on calls during an outage. Neither was built.

**Tried, and failed.** Both were built beside the test, and neither was kept.

- *A tighter form:* the gaps in a Rice code, with the best parameter. The test's set, 1,000 of 8,192, fell from 1,001 bytes to 560, and a whole profile has 512.
  No code does much better, since such a set holds 547 bytes of information. 500 of 8,192 fell from 501 bytes to 346, so it would only move the limit, at the price of a new version.
- *As many gaps as fit,* and then a broken varint, so that today's readers go by the 64 bits for the rest. It missed no waiting replica, but counted the same 7,193 others as before:
  a reader that does not find an id reads on to the broken end. With another reader it would still count too many past the cut.

**Attacked,** and it held. Random bytes as a set cause no panic, and a set of 1 MiB is searched with no allocation. A profile with long names, a disk's moves and a set of any size stays within 512 bytes (`shards_damage_test.go`).
The decoders of 8ebcda1 and 4c12670 read a profile of 486 bytes and skip the set, and the latter keeps the 64 bits. Older programs were not run as nodes for this: while one is a member, no set is sent.
A set that is well formed but false is believed, like the rest of a member's profile.

## Exact for any number

A review found no proof that the rest could not be fixed, and version 11 had made it worse: the history's id took 10 bytes of the profile, so sets were folded sooner, and a node with the longest names no longer started (`history_takes_gossips_room`).

**Fix.** A set that does not fit is gossiped as a digest of 5 bytes. A reader asks the node for the set, in one packet of at most 2 kB, and if that brings nothing asks others too. The digest vouches for the answer, so the set
gets round a cut link as the profile did. The status still makes no call: it reads the view. The 64 folded bits are gone.

While a set is on its way, for one round trip as a rule, the reader keeps the node's votes as they were, which is what a late profile would give. If it has not come in 4 s the node has no votes, so a waiting replica is not taken for one for good.

The profile's flags, room and count of stalled shards now share one field. With the history's id and a digest, the fixed part is as long as it was in version 10, to the byte (`TestTheLongestProfileFits`).

| Option | Why not |
| --- | --- |
| Always a digest, and never the set itself | One path in place of two, but after a reboot of 300 nodes each would answer 300 questions a second. |
| The status calls each waiting node | The admission of a disk and a recovery's plan ask the same question, and a cut link would fail the call. |
| The 64 bits while the set is on its way | They take 9 bytes, and would count too many for a moment at each change of the set. |

**Tests.** `TestWaitingReplicasAreToldExactly` now runs on three nodes, with both bugs' sets and half of all 16,384 shards, under names of 20, 200 and 410 bytes. `TestALargeSetGetsRoundACutLink` cuts the reader off from the node.
