# What followed the list in tokens.json was ignored

`appended_tokens_are_ignored`.

**Who found it.** One of our testers.

**How it showed.** By reading, and then in a test. A new list that was appended to the old one left the old tokens in force, and the node logged that it had loaded the keys.

**The cause.** The decoder stops at the end of the first value.

**The fix.** Anything but white space after the list makes the file damaged.

**Test.** `TestBugAppendedTokensAreIgnored`.

**Cost.** A node that is upgraded with such a file does not start until it is mended, and says why.
