# A hidden field passed for its equal

**Who found it.** One of our testers.

**How it showed.** A release added `Suspect`, tagged `json:"-"`, beside `Paid` in a gob. If both were true, an old host saved the state without `Suspect`.

**The cause.** A [hidden field](bug-old-host-erases-field-of-another-package.md) may be renamed, and any field with its value that was not in the list of hidden ones was taken for it. That list leaves out its plain siblings.

**The fix.** A field that the writer has named in any list of its stamp or digests is not another under a new name.

**Test.** `TestBugHiddenFieldPassesForItsEqual`.

**Cost.** None. No format has changed.
