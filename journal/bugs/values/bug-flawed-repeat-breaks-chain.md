# A repeat with an unknown field let its successor overtake

`flawed_repeat_breaks_chain`. It lay between two fixes: the one that follows a batch's chain past a repeat, and the one that refuses an entry with an unknown field.

**How it showed.** By reading, and then in `TestBugFlawedRepeatBreaksChain`. One batch had A after Z, and B after A. A repeated an old id, and this copy had a field too many.
A got 400, and B was applied at once, before Z. The API promises that B waits for Z if A is in its batch.

**Cause.** The chain was made of all entries that were parsed, even those that are rejected later. But the parser dropped an entry with a flaw of form, so B named only A, whose old receipt let it through.

**Fix.** The parser keeps what it could read of such an entry, for the chain alone. It is still refused, and never handed on.

**Cost.** None but the memory of those entries while the batch is checked.

**Attacked.** The fix let a refused copy of A whose `after` could not be read stand for A, and so hide a sound copy that came after Z. If B was listed first, it overtook Z,
which it had not done before. A refused entry that comes after nothing is now left out of the chain again (`TestBugFlawedCopyHidesASoundOne`).
By reading, a refused entry is never handed on, and makes others wait only for what a sound repeat would.

**What is left.** If the flaw is in the entry's own type, key, id or `after`, the batch has not said what that entry is or follows. B then comes after the old A only.
