# A letter that was put back with a new id counted twice in another source

`letter_with_a_new_id_counts_twice_elsewhere`.

**Who found it.** An independent tester.

**How it showed.** Two sources of one topic took their ids from the record. One refused a fee of 900, and its letter was put back with a new id, as the manual says. The other then had 1,800.

**The cause.** Another source's letter was sent, and counted on its id to show the repeat. The operator may change that id, or the key.

**The fix.** A source passes over another's letter if it has read the original. That also covers a change of its own rule since, which had a check of its own.

**Test.** `TestLetterWithANewIDDoesNotCountAgainInAnotherSource`.

**Cost.** A record that two sources could not apply needs both its letters put back.
