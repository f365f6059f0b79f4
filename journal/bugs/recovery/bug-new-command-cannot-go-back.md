# The new command could not restore into the first release's nodes

`new_command_cannot_go_back`

**Who found it.** One of our testers.

**How it showed.** A backup is the only way back from the upgrade to cluster version 3. With the new command, its restore into the earlier program failed with an error about an unknown member "lineage".

**The cause.** The command sends a lineage even for a backup that has none, and those nodes refuse what they do not know.

**The fix.** If the nodes refuse that member, and the backup is of version 2, the command asks again without it. If the backup is newer, it says to upgrade the nodes.
To leave the member out for every such backup would be simpler, but nodes of versions 3 to 6 need it.

**Test.** `TestBugNewCommandCannotGoBack`.

**Cost.** One more request.
