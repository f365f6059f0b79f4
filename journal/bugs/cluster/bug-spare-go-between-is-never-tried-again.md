# A spare go-between counted after it had lost its link

`spare_go_between_is_never_tried_again`.

**Who found it.** One of our testers.

**How it showed.** Among five nodes three links were cut, one after another. `status --check` passed, and when the last go-between was stopped some actors were not served.

**The cause.** A spare was tried once, and counted for as long as it lived.

**The fix.** The status [trusts no spare](bug-go-betweens-on-one-machine-pass-the-check.md), and neither does a removal.

**Test.** `TestBugSpareGoBetweenIsNeverTriedAgain`.

**Cost.** As there.

**What is left.** `caught_up` stays true once it has been, so it says nothing of links that are cut after a start.
