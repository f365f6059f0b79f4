# After a forced recovery, a node of the last release let sends pass lost ones

`old_keeper_lets_sends_pass_lost_ones`.

**Who found it.** An independent tester.

**How it showed.** In the middle of an upgrade, a recovery kept a node of 79a1140c. An actor had the messages 1 and 3, and a client that had been told that 2 was saved got no error.

**The cause.** That release passes over `Keelhaul-Seen-History`, on which the fix for `later_sends_pass_lost_ones` rests.

**The fix.** All three clients give the same value as `Keelhaul-History` too. An old node then answers 503, so the call ends at its time-out with its fate unknown, and is not applied. A new node still answers `wrong_cluster`.

**Test.** `TestSendsNameTheirHistoryAsEarlierReleasesReadIt`, and a case each in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** One more header in each request.
