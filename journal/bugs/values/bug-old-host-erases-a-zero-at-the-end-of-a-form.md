# An old host erased a zero at the end of a binary form

**Who found it.** One of our testers.

**How it showed.** A release appended a fee to a handwritten form, with 3 for the forms that end before it. A client set it to 0. An old host took a turn, and saved the shorter form, so the fee was 3 again.

**The cause.** A reader could lack any field whose digest was that of zero. That suits gob, which writes no zeros.

**The fix.** A reader that lacks such a field writes the state again, and waits if the form is shorter (`mayDropZero`).

**Test.** `TestBugOldHostErasesAZeroAtTheEndOfAForm`.

**Cost.** Old hosts now wait for a state whose form has gained a zero, as they do in JSON without `omitzero`. So they do for a gob that is compressed or encrypted, and has gained a field.
