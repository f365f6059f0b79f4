# A mistake in a file of keys held back a revocation

`damaged_file_keeps_revoked_tokens`. Fixed.

**Who found it.** A review.

**How it showed.** A node kept all its tokens if the new `tokens.json` had a stray comma or a field of a later release, or if `cluster.key` was damaged. It said so once.

**The cause.** The files were taken whole or not at all.

**The fix.** A refused file still takes tokens away: one stays only if its entry stands whole and unchanged in the new text. The error is repeated every minute.

The first attempt did that for any damage that lasted a second. A copy that failed on a full disk would then have turned every client away, against the promise that two tests keep. So a file that is unreadable or cut short, which cannot say what it leaves out, still changes nothing. `keys check` fails for it.

**Test.** `TestAMistakeHoldsBackNoRevocation`.

**Cost.** A token whose own entry is misspelt gets 401 until that is mended.
