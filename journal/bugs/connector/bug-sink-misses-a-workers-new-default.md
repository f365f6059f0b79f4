# A sink's rows lacked a worker's new default, and nothing said so

`sink_misses_a_workers_new_default`

**Who found it.** An independent tester.

**How it showed.** A Python state gained `currency = "EUR"`. Ten actors read as EUR, one row of PostgreSQL had it, and `/readyz` said "ready".

**The cause.** A read shows the default with no turn, and a sink knew of such changes only by a `Migrate`'s version.

**The fix.** A worker's state comes with a `state_form`, which is a digest of the fields whose defaults are not zero. Each page has the node's `state_forms`. A sink saves what it has written behind its cursor, and asks for a refill when the two differ.

**What is left.** Rows from before this release have no form. A default that is added before the sink has written another state of that type goes unnoticed.

**Test.** `TestAStateThatAnotherBuildShowsOtherwiseAsksForARefill` and `TestOnlyANewDefaultThatIsNotZeroChangesTheForm`.

**Cost.** 24 bytes for each such state in the feed and in an export, and as many a page for each type.
