# A burst from very many senders delays mail of other kinds

`backlog_delays_mail_of_other_kinds`. Fixed. It broke P22 and P24. Version 9 has it too. Nothing is lost.

**Who found it.** One of our testers.

**How it shows.** 250,000 boxes each charged an account, on three nodes with two processors each, on a busy machine. An unrelated desk sent one clerk two letters, and the second was over 20 s late. To two clerks they took 3 s. An idle machine probably needs a larger burst.

**The cause.** `relay.ready` is one queue for all of a node's topics. The routes that wait there hold none of their topic's credit, so only memory bounds them. Mail that cannot leave straight from its commit joins the end of that queue.

**The fix** is [a queue for each kind](../../decisions/260-a-courier-for-each-kind-of-mail.md), whose routes count against that kind's credit. In one run of the tester's script the second letter then took up to 0.6 s.

**Test.** `TestMailToBeReadWaitsBehindNoOtherKind` has 6,000 senders on one host in virtual time, and allows 1 s. [The tester's script](../../../test/record/kinds_of_mail/run.py) keeps its 250,000 and its 15 s, and is part of `make promises`.
