# A drain waited for ever after a resume

`drain_waits_for_ever_after_a_resume`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `node drain` had not ended 45 s after a `node resume` from another terminal.

**Cause.** It could not tell a view from after the resume from one that had yet to hear of the drain.

**Fix.** It exits 1 once a node that has shown the drain shows it no more. If the resume comes before any view has shown the drain, it still waits, and says that the node is not draining.

**Test.** `TestAnOrderAboutANodeEndsAsItTrulyDid`.

**Cost.** None.
