# `promote --at` sealed a cut beyond known damage

`promote_at_seals_beyond_known_damage`

**Who found it.** An independent tester.

**How it showed.** A segment was missing. `promote` asked for `--at` and named no time. A later time was sealed, and the standby never opened.

**The cause.** `--at` skipped the only check for damage, which anyway knew only of what had been read.

**The fix.** [Check, then seal, then delete](../../decisions/621-check-then-seal-then-delete.md). The refusal names the time that the shard has reached.

**Test.** `TestNoCutIsSealedThatAShardCannotReach`.

**Cost.** A standby that is behind reads its log twice.
