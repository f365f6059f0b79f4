# A conversion back to the first type never ran

**Who found it.** An independent tester, as `convert_back_never_runs`.

**How it showed.** Release 2 converted a string to an enum, and release 3 converted that back. Its handler got the enum's text, and charged an invoice twice.

**The cause.** A reader looks among its earlier forms for those that the writer converted from, by likeness. A string is like an enum, so it ruled out the writer's very own form.

**The fix.** A form that has just the writer's schema is never taken for one that has another. And the writer's earlier form may be the reader's present one.

**Test.** `TestFormThatIsJustTheWritersReadsItsValues`.

**Cost.** None.
