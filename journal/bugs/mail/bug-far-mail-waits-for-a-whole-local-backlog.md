# Mail from another node waited for a whole local backlog

`far_mail_waits_for_a_whole_local_backlog`. Fixed.

**Who found it.** One of our testers.

**How it showed.** Senders on a receiver's node kept 11 s of work in its mailbox. A sender elsewhere got 128 letters through, and its last two only after all 8,000 of theirs.

**The cause.** A delivery to another node was given up after 5 s, and its receipt then dropped. The repeat waited in the same mailbox, so no receipt ever counted.

**The fix.** Once a delivery is sent, its receipt is awaited for as long as its node is the host (`internal/router/receipt.go`). Every 5 s the router asks again who that is, and whether a detour would be quicker. A node that falls silent ends the wait as before, through the transport.

**Test.** `TestBugFarMailWaitsForAWholeLocalBacklog`. On real nodes the letters now take 34 s, as a local sender's do.

**Cost.** A timer for each delivery to another node. If a host is replaced, and yet keeps its connections and answers nothing, its deliveries are given up after 10 s or more, and no longer after 5.
