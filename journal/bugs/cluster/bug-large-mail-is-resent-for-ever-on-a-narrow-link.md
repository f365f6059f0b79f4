# Large mail was sent again for ever on a narrow link

`large_mail_is_resent_for_ever_on_a_narrow_link`. Fixed.

**Who found it.** One of our testers.

**How it showed.** Two letters of 900 kB were to cross a link of 1 Mbit/s. They were applied, but sent again and again, and a small one behind them never left.

**The cause and the fix** are those of [mail that waited for a local backlog](../mail/bug-far-mail-waits-for-a-whole-local-backlog.md): a receipt that took over 5 s was dropped.

**Test.** `TestBugFarMailWaitsForAWholeLocalBacklog`, since the network in memory has no narrow links. On real nodes all three letters now come in 16 s, and 1.9 MB crosses the link.

**What is left.** Other requests on that link wait behind the letters, and may get 503, until [a way round](bug-slow-link-is-not-gone-round.md) is found.
