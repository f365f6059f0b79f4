# A pause counted as time served, and history expired early

`pause_counts_towards_retention`, found by an independent tester: all nodes were paused for longer than the retention. Some actors then had no history, and applied a repeat again.

**Cause.** A shard's age is the time for which its sessions have lasted. Most sessions ended at such a pause, since the lease had lapsed. But a shard only asked whether the lease was held now, and one that first looked after its renewal kept its Lead.

**Fix.** The lease counts its spells, and a Lead ends with the spell in which it began. The next session goes on from the saved age.
A pause that the lease outlasts, of under 4 s, still counts: the node was the host throughout.

**Tests.** `TestNoLeadOutlastsALapseOfTheLease`, `TestALapseThatNobodySawEndsTheLeasesSpell`.

**Cost.** After even the briefest lapse, idle shards commit a new fence too, as busy ones did already.
