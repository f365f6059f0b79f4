# A retry of mail that was only like listed mail paid a lost call again

`retry_of_alike_mail_pays_a_lost_call_again`.

**Who found it.** A test, written for [a fix that parks more such mail](bug-mail-listed-before-the-upgrade-repeats.md). No release had it.

**How it showed.** A recovery lost a timer's mail at both ends, with the payment that it made, and forgot an earlier message of that route and name. The timer's mail came again and was parked. The receiver lacked it, so the operator retried it, and the bank got the payment under a second key.

**The cause.** Every retry of doubtful mail gave its calls new keys. This mail needs none: its root is not that of the listed mail, so its keys differ from those anyway.

**The fix.** Its retry is the ordinary turn that a release would give it. If both ends have also lost mail of the route that was counted, it is parked for that reason instead, and a retry gives new keys as before.

**Test.** `TestRetryOfMailThatIsOnlyLikeListedMailKeepsItsKeys`.

**Cost.** None.
