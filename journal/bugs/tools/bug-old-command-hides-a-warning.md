# An earlier release's `recover` left out two of the plan's warnings

`old_command_hides_a_warning`.

**Who found it.** One of our testers suspected it.

**How it showed.** The command of cluster version 7 does not know that a plan can name [a disk that cannot be read](../replication/bug-plan-hides-an-unreadable-disk.md), nor that of version 6 a log that is cut short.
Each showed the rest, and took the confirmation.

**The cause.** A command prints the members that it knows, and a node cannot tell it from any other caller.

**The fix.** Every command shows the plan's code, and has the operator type it. The code of a plan with either warning now ends in `_damaged_disk_may_have_more`.

**Not taken.** To refuse a confirmation that does not name the warnings would stop every script that sends the code alone, as is documented.

**Test.** `TestBugOldCommandHidesAWarning`.

**Cost.** A longer code for such plans. The old command still does not say which disk it is.
