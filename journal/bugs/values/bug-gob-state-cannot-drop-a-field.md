# A gob state could not drop a field as advised

**Who found it.** One of our testers.

**How it showed.** A release gave a field of a gob state the type `actor.Dropped`. Each actor got 500, with the advice to do just that.

**The cause.** gob refuses a field of the same Go name and another type. No type takes whatever gob has stored, so `Dropped` cannot be made to.

**The fix.** The advice was incomplete. The field needs a new Go name, which gob passes over, and its old name in its tag, by which the digests know it. The error and [the table](../../../docs/stored-values.md#changing-a-type) now say so.

**Test.** `TestBugGobStateCannotDropAField`.

**Cost.** None.
