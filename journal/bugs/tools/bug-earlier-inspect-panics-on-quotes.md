# `disk inspect` did not check a folder's format

`earlier_inspect_panics_on_quotes`. An independent tester found it, while [quotes](../../decisions/690-rows-that-quote-their-entry.md) were still on a branch.

**How it showed.** The command of 0.1.0 panicked on a condemned store whose log had quotes. It changed nothing, and gave no verdict.

**The cause.** A folder's format was checked when it was locked. `inspect` takes no lock, because the node may be running.

**The fix.** `ListCondemned` makes the same check, so this release refuses a later format with a clear error. The released command cannot be mended, and docs/upgrading.md says to replace it.

**The test** is `TestOpenRefusesTheWrongFolder`. The fix costs one listing of the folder.
