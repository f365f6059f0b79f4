# A dead or paused connector kept its tables

`dead_machine_keeps_its_tables`.

**Who found it.** An independent tester.

**How it showed.** A standby took over after 15 s where 6 are promised, and from a paused connector never.

**The cause.** The lock lasted as long as TCP did.

**The fix.** The writer uses its session each second, and has the server end it after 5 s of silence. Before PostgreSQL 14, which has no `idle_session_timeout`, a pause is not covered. Nor is one in the middle of sending a statement.

**Test.** `TestStandbyTakesTheTablesOfASilentConnector`, and the tester's script on real processes.

**Cost.** A query each second.
