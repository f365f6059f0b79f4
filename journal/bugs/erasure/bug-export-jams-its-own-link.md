# An export jammed its own link

`export_jams_its_own_link`. Fixed.

**Who found it.** An independent tester.

**How it showed.** At 25 Mbit/s and with three nodes in `--url`, it exited 3 with nothing written, after 99 MB for a file of 35.

**Cause.** A node counted as silent until its whole answer was in. So each page was asked of every node, and no copy ended in time.

**Fix.** The time-out and the head start count from an answer's last byte. [One read at a time](bug-export-waits-for-one-slow-node.md) still asks another node, since the narrow link may be that node's own.

**Test.** `TestAnAnswerThatIsArrivingIsWaitedFor`.

**Cost.** A request whose answer keeps arriving can outlast `--timeout`.
