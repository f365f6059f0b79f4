# With one node of three down, one wrong clock still silenced timers for a day

`wrong_clock_beside_dead_node`

**How it showed.** One node of three was down, and another restarted with its clock a day off. If that was behind, none of its timers fired.
If it was ahead, the timers that its turns set were saved as due tomorrow.

**The cause.** [The time is the median of the machines' clocks](bug-clock-ahead-fires-early.md), and the restarted node had heard only one other. Two votes decide nothing.

**The fix.** The other node still remembers the third's clock. An answer to a beat now also has the sender's median, if it has itself read two other machines.
A node with two votes takes that as a third. It does not pass it on, so an error cannot go round with no clock behind it.

**What is left.** If both have restarted since the third died, or there are only two machines, there is no third clock to go by.

**Test.** `TestBugWrongClockBesideDeadNode`.

**Cost.** Ten bytes in each answer to a beat, and a sort of up to seven numbers. Not measured.

**Attacked.** An independent reviewer restarted the sound node in place of the wrong one, and timers kept time. The test fails with the fix undone. What was left is [a bug of its own](../calls/bug-two-clocks-delay-timers.md).
