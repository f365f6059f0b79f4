# A new field's default was refused despite its tag

**Who found it.** One of our testers, in [a fix](bug-inserted-field-reads-other-bytes.md) that had not been released.

**How it showed.** A binary state gained a currency with a default, behind a name, a tag or a new version. Every stored actor got 503.

**The cause.** The field was placed by setting it to zero. That took its name or tag away too, or changed a length before them, so the bytes that led up to it seemed to be stored.

**The fix.** If that changes the form's size, the field is placed by a change of a low bit, unless only a flag or a count of 1 has become 0.

**Test.** `TestBugGainedDefaultIsRefusedDespiteItsTag`.

**Cost.** One more write of the form. A misplaced field is no longer seen in a form that begins with its length, nor if it is a map of several entries.
