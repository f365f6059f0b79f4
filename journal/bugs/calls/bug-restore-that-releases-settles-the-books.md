# `restore --release-calls` also settled the books

`restore_that_releases_settles_the_books`.

**Who found it.** A review of what the journal had admitted.

**How it showed.** A timer of the backup made a lost call again under another key, and it left.

**The cause.** The flag gave the word of `calls settle --all-losses` too, which `calls release --yes` does not.

**The fix.** It now does what `calls release --yes` does. `--settle-calls` gives that word, as for a drill. `promote --release-calls` still gives both, since its order is in the seal.

**Test.** `TestRestoreThatReleasesItsCallsLeavesTheBooksOpen`.

**Cost.** A script that passes the flag needs `--settle-calls` too, or unnamed calls of earlier work are parked.
