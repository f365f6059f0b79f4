# A time lost its offset

**Who found it.** One of our testers.

**How it showed.** 08:30 on 1 March in Tokyo was saved as Unix seconds, acknowledged, and came back as 28 February in UTC.

**The cause.** The check at a save compared only the instants, though the documents promise the offset.

**The fix.** It compares the offsets too, unless the time is in UTC or the local zone, which is what it has if nobody chose one.

**Test.** `TestBugTimeLosesItsOffset`.

**Cost.** Such a turn fails, with the advice to convert the time to UTC.
