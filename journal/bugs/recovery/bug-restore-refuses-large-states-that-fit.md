# Restore refused large states that fit

`restore_refuses_large_states_that_fit`. Fixed. It was a regression of 1ffc8afc.

**Who found it.** An independent tester.

**How it showed.** 79a1140c stored 27 states of 7 MB on three disks of 256 MiB. A restore onto the same disks gave up after a minute, with 75 to 88 MiB free on each. The reserve is 64.

**The cause.** A node takes rows only if its disk could hold as much from each of its peers too, four times over. That is 84 MB here, and waiting never changes it.

**The fix.** Rows that have been refused for 5 s are sent alone. The command lets all other loads end, waits a second, asks each replica whether it has the room, and tells the host that nothing else is coming.

**A failed attempt.** At first only the host was asked. On disks that were too small, a node then died in 3 runs of 6. With each replica asked for four times the size, one still died in 1 run of 32.

**Test.** `TestRestoreTakesLargeStatesThatFitOneAtATime`.

**Cost.** Such rows take a second or more each, and still need five times their size free. `POST /v1/restore/rows` has two more parameters. An older command sends neither, and is refused as before.
