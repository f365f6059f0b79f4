# Mail waited behind a backlog of another kind

`mail_waits_behind_another_kind`. Fixed.

**Who found it.** One of our testers.

**How it showed.** Shipments had once sent their accounts a notice. When notices later multiplied among other actors, those shipments' charges waited for over 40 s.

**The cause.** For the sake of order, all mail from one actor to another is filed under one topic. That was the topic of their first message, for good.

**The fix.** A pair takes the topic of its new mail whenever it has no earlier mail in the outbox, saved or not. Its mail is then still all in one place. No format changes.

**Test.** `TestBugMailWaitsBehindAnotherKind`.

**Cost.** One more read for mail of another kind than the pair's last.

**What is left.** Delivered mail leaves the outbox after about 250 ms. Mail that follows sooner keeps the pair's topic, so a pair that never pauses keeps it for good. That is [open](bug-busy-pair-keeps-its-topic.md), and `TestBugBusyPairKeepsItsTopic` is an expected failure. To change sooner would put a pair's mail under two topics, and a new host would not know which is the older.
