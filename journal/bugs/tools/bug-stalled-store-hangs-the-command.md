# A store that stalled held the command for ever

**Who found it.** One of our testers.

**How it showed.** `backup verify` read from an S3 server that stopped in the middle of a file. The command said nothing for the 75 s that it was watched.

**The cause.** The library limits only the wait for an answer's headers.

**The fix.** A connection to the store fails once no byte has passed for a minute, in either direction.

**Test.** `TestSlowStoreIsWaitedForAndStalledOneIsNot`.

**Cost.** A store that pauses for longer in the middle of a file now fails the command, which can be run again.
