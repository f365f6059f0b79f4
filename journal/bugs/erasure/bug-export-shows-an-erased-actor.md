# An export gave erased actors a state that they never had

**Who found it.** An independent tester, as `export_shows_an_erased_actor`.

**How it showed.** After a rollback, some states could not be shown. Actors that were erased during the export got lines with the zero state: 568 of 18,945.

**The cause.** When a page fails, the export lists its actors and reads each. A read gives the zero state for an actor that has none, as after an erasure or an `End`.

**The fix.** It asks for a page of one at each actor's place, so every line now comes from the one route that leaves such actors out. That route also names the history, which made the export's last request needless.

**Test.** `TestAnExportOneByOneLeavesOutWhoHasGone`.

**Cost.** One more request for each actor that cannot be shown, to learn that the failure is its own.
