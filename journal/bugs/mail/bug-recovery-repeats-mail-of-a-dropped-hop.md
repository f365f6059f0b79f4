# After a forced recovery, mail through three actors with made-up keys was applied twice

`recovery_repeats_mail_of_a_dropped_hop`. It broke P5 and P149, and was one case of [`recovery_repeats_mail_off_its_trail`](bug-recovery-repeats-mail-behind-made-up-keys.md#what-is-left).

**Who found it.** A test.

**How it showed.** A turn in the midst of a workflow was lost and taken again. Three actors with made-up keys lay between it and a ledger, which took the second play's mail for news.

**The cause.** A trail has four hops, and the lost turn's had been dropped.

**The fix.** Mail and timers also carry an *outline*: one digest of their whole way from the client's message, with each step's type, name, turn and rank, and no actor's key (`internal/journal/scope_outline.go`).
No two pieces have one outline unless a turn was lost. So a receiver parks a piece whose outline it has had in another scope, and need not know which turn that was. It parks nothing in a cluster that was never recovered.

**Test.** `TestBugRecoveryRepeatsMailOfADroppedHop`. On whole nodes, we also had trails drop their first hop: `TestMailBehindManyMadeUpKeysIsParkedAfterARecovery` then failed without outlines, and passed with them.

**Cost.** Cluster version 9. Mail and timers take 9 bytes more, and each piece one more digest. A piece that is four or more hops from its client costs its receiver a look-up, and a row for the actor's life. Parcelwise's fees cost none. The time is not measured.
Work that had left its first actor before the version rose has no outline.
