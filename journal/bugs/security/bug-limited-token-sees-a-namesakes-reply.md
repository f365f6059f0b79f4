# A limited token saw the reply to a message with a like name

`limited_token_sees_a_namesakes_reply`.

**Who found it.** A review of [the answer to a body that cannot be read](../values/bug-unreadable-retry-is-called-reused.md).

**How it showed.** A token was limited to the message `pay152911`. It sent an unreadable body under an id that `secret` had used, after the history had let go of that turn. Its `id_unverified` had the reply to `secret`.

**The cause.** A receipt has a 16-bit sum of its message's name, and an equal sum was taken for the same name. One pair of names in 65,536 has one sum.

**The fix.** The name counts as known only if the history has the turn. At first it was enough that no other message of the program had that sum, which still showed the replies of retired messages.

**Test.** `TestOnlyTheHistoryShowsThatAFirstAnswerIsOfTheSameMessage`.

**Cost.** Once the turn has left the history, a limited token's `id_unverified` has no `first`.
