# A burst from very many senders delays mail of other kinds

`backlog_delays_mail_of_other_kinds`. **Open.** It breaks P22 and P24. Version 9 has it too. Nothing is lost.

**Who found it.** One of our testers.

**How it shows.** 250,000 boxes each charged an account, on three nodes with two processors each, on a busy machine. An unrelated desk sent one clerk two letters, and the second was over 20 s late. To two clerks they took 3 s. An idle machine probably needs a larger burst.

**The cause.** `relay.ready` is one queue for all of a node's topics. The routes that wait there hold none of their topic's credit, so only memory bounds them. Mail that cannot leave straight from its commit joins the end of that queue.

**What is left to try.** A queue for each topic, served in turn. The tester's crude patch, which put topics without a backlog first, held in one run. We built no fix. One would change the order in which all mail leaves.

**Test.** [The tester's script](../test/bugs/real/backlog_delays_mail_of_other_kinds/run.py), which is expected to fail, and depends on real time.
