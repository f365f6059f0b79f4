# After a forced recovery, later sends passed the lost ones

`later_sends_pass_lost_ones`.

**Who found it.** A review.

**How it showed.** An actor had its payments in the order 1, 4, 2, and no call was told of anything.

**The cause.** Only `Keelhaul-History` kept a send out of a later history. That was an option in Go, and Python and TypeScript lacked it.

**The fix.** A node gives its history with the answer to a send, as `Keelhaul-Seen-History`, and all three clients repeat the first that they get. A node whose table has given that history up answers `wrong_cluster`, which is final.
Any other passes it on to the host, which compares it just before the turn. The program then makes a new client, as after a restore.

It is a header of its own, since those who set `Keelhaul-History` count on a 503. No client can tell which of its actors lost a message without remembering them all, so all its sends are refused.

**Test.** `TestNoSendPassesThoseThatAForcedRecoveryHasLost`, and a case each in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** After a forced recovery every program that has sent must make a new client, even if it lost nothing. Reads go on. In Go, `Config.History: client.AnyHistory` gives the old behaviour. Each send and its answer have one more header.

**What is left.** A client that only nodes of an earlier release have answered has no history to repeat.
