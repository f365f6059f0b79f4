# A copy that was waiting when its id was applied went on waiting, and was overtaken

`waiting_copy_is_overtaken`

**How it showed.** In the chain X, A, Z, A, B, sent as separate requests, X was late. Both copies of A waited at the host. When the first had been applied, B went ahead of Z.
And if Z never came, the second copy got 425, "not applied", for a message that had been.

**The cause.** Only a repeat [leaves a link](../clients/bug-after-repeated-id.md), and the second copy was none when it arrived. Nothing woke it when it became one.

**The fix.** A turn also recalls the waiting copies of its own id, to the front of the mailbox. They get the first answer, and leave their links.

**Test.** `TestBugWaitingCopyIsOvertaken`.

**Cost.** An entry in a second map for each message that waits. Not measured.

**Attacked.** A second reviewer had three copies wait for different ids, one with another body (`TestEveryWaitingCopyKeepsItsSuccessorBehind`), and the order held. The test fails with the fix undone.
