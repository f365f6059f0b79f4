# Two bad records stopped a source for good

**Found by** an independent tester: `two_bad_records_stop_a_source_for_good`.

**How it showed.** A record failed slowly, and an invalid one lay behind it. The source failed and began again for ever.

**Cause.** [The invalid record's doubt never ended](../clients/bug-bad-body-in-a-chain-blocks-its-actor.md), which ends a run. The next run met both again.

**Fix.** That bug's. The record now gets a plain 400, and becomes a dead letter.

**Test.** That bug's.

**Cost.** That bug's.
