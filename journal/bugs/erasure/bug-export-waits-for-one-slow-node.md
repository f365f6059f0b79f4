# An export waited for one slow node

`export_waits_for_one_slow_node`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With 1 Mbit/s from the first of three `--url` nodes, an export took 70 s, where the release took 10.

**Cause.** Each byte put the next node off, for up to a time-out. For lists, that late request had no time left, and was cancelled at once.

**Fix.** One read at a time asks a second node after a second, although its answer is arriving. Later reads begin with the winner. If the second node does not win, races pause for a time-out. A late request has a time-out from the last byte.

**Test.** `TestReadsLeaveANodeWhoseAnswersTrickle`. `TestAnAnswerThatIsArrivingIsWaitedFor` bounds the copies.

**Cost.** If the command's own link is narrow, it carries a spare copy of one answer.
