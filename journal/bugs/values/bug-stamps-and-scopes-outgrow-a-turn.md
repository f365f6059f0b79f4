# Stamps and scopes both counted on the same room

**Who found it.** A test.

**How it showed.** By measurement, a turn of some 30,000 messages whose stamps just fitted in 11 MiB could take over the 12 MiB of a change, and fail, though it was within the 8 MiB that is promised.

**The cause.** [Stamps](../../decisions/stamps-on-stored-values.md) could take all the room that a change leaves, and a message's scope takes up to 76 bytes of the same.

**The fix.** Room for the scopes is set aside first.

**Test.** `TestStampsLeaveRoomForScopes` and `TestOutputSizeIsAtLeastWhatIsWritten`.

**Cost.** Such a turn saves its values without shapes a little sooner.
