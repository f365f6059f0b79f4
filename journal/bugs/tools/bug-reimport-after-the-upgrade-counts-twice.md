# An import that was run again after the upgrade counted a row twice

`reimport_after_the_upgrade_counts_twice`.

**Who found it.** An independent tester, on real processes.

**How it showed.** The command of 79a1140c imported a row whose id was made of a quoted cell with CR LF. The next command imported it again, and charged 1,800 for 900.

**The cause.** [An earlier fix](bug-csv-import-rewrites-text.md) kept the CR in every cell, also in those that make ids and keys.

**The fix.** An id has LF, as it always had. A key with CR LF makes a bad line, since either actor could be meant.

**Test.** `TestLineBreaksInACellLeadToNoNewIDOrActor`.

**Cost.** Such a key needs JSON Lines.
