# A pair that never paused kept the topic of its first mail

`busy_pair_keeps_its_topic`. It is what [the fix for other pairs](bug-mail-waits-behind-another-kind.md) left.

**Who found it.** One of our testers.

**How it showed.** An actor had sent another one note, and had asked it questions every 10 ms since. When the notes of other actors piled up, those questions waited behind them.

**The cause.** A pair changed its topic only while it had nothing in the outbox, since nothing said which of two topics had the older mail.

**The fix.** The mail says so. After a second in which all of a pair's mail has been of other kinds, it changes anyway, and the first piece under the new topic names the last under the old.
The relay holds that piece until the other is delivered, and meanwhile names the answers that wait, as it does behind parked mail. See `chooseTopic` and `awaitsOldTopic`.

**Tests.** `TestBugBusyPairKeepsItsTopic`, `TestMailUnderANewTopicWaitsForTheOld`.

**Cost.** Cluster version 8. A change delays the new mail by one back-off, which is about 50 ms, or up to 3 s if the old mail was late. A pair changes in this way at most once a second, [only when its last change is complete](bug-topic-changes-keep-mail-late.md), and not in a turn with over 4,096 messages and timers.
Mail still waits for its own pair's earlier mail, as order demands.
