# Indented raw JSON overfilled a turn

**Who found it.** One of our testers.

**How it showed.** A turn sent an indented document to 4,500 actors, under 5 MiB as the limits count. `actortest` passed, and a node said that 19 MB were too large to save.

**The cause.** Each stamp keeps the [white space](bug-raw-message-changes.md), and was deflated only from 4 KiB. A turn that lacked room gave up only its shapes.

**The fix.** Such a turn first deflates all of its originals, in the form that readers know already. If it would still pass what the journal takes, it fails with advice, in the code that `actortest` runs too.

**Tests.** `TestBugIndentedRawJSONOverfillsATurn` and `TestTurnWhoseStampsCannotBeSavedFails`.

**Cost.** None for a turn that has room.
