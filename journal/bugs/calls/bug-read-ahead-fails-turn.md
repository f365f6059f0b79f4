# Reading ahead failed a turn on a row that it never asked for

`read_ahead_fails_turn`

**How it showed.** In the sandbox, an unreadable row failed every read whose page would have included it.

**Fix.** A page ends before such a row, and the error reaches only a call that asks for it. **Test.** `TestOnlyARowThatIsAskedForCanFailACall`.

**Cost.** None. The node still treats the failed read as it treats any from its disk.
