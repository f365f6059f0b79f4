# A machine that had been replaced took the seat back when its successor restarted

`replaced_machine_ousts_its_successor`. It broke P34 and P100. No turn was lost.

**Who found it.** One of our testers.

**How it showed.** n3's machine died, and a new n3 joined from another address. The old machine came back, set its disk aside, and waited for the seat, unseen by `doctor`. It got it during a restart of 3 s. The sound disk was retired, and its node refused for good.

**The cause.** A new disk gets a name as soon as gossip has lost its holder. That is right for a node that returns without its data, and wrong for one that was given up.

**The fix.** The table's retired rows say where each name has run. A node at such an address that has set a disk aside must wait until a holder at another address has been away for `--repair-after`.
`/v1/cluster` lists a node that waits for a living member's name under `namesakes`, and `doctor` warns of it.

**Test.** `TestBugReplacedMachineOustsItsSuccessor`.

**Cost.** A node that moves back to an earlier address of its name, and finds its disk corrupt there, is rebuilt a minute later than before.

**Limits.** The old machine still gets the seat if its successor stays away for longer, or at once if it has come back at a new address or with an empty folder. It then looks like any replacement.
