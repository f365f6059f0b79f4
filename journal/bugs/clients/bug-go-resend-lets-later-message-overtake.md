# A message that was sent again let a later one overtake

`go_resend_lets_later_message_overtake`.

**Who found it.** One of our testers.

**How it showed.** A program sent `InOrderNew` events while nodes were paused, and sent again those that ended in `ErrUnknown`, as it is told to. About one turn in 150 was overtaken.

**The cause.** In the line B, A, C, where A is the repeat, C named only A. The host had that id already, and so applied C before B. The client took the word `InOrderNew` although it had itself asked for the repeat.

**The fix.** The client remembers each id for which it has said `ErrUnknown`, and treats a repeat of one, or of an id that is still unsettled, as `InOrder`. The first call may have been settled long
before, so the ids are kept for good, in a Bloom filter.

**Test.** `TestBugResendLetsLaterMessageOvertake`.

**Cost.** 2 MiB from a client's first doubt on, and a round trip for each repeat. After a million doubts, one new id in 200 costs that too; after ten million, most do, until the program makes a new client.
