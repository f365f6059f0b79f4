# A token that may only erase could read old replies

`erase_token_reads_old_replies`, found by an independent tester: a `DELETE` under the id of a payment from before cluster version 11 got `id_unverified`, with that payment's reply.

**Cause.** Such a receipt does not say which message it was for, so the host could not tell that this was another. A token that is limited to some messages had the same way in.

**Fix.** `$erase` has one body, so any other receipt gives it `id_reused`. And the host says whether the first message is known to have had the same name. Unless it does, the gateway shows `first` only to a token that may send every message. An older host never says so.

**Test.** `TestFirstAnswerIsOnlyForATokenThatCouldHaveSentItsMessage`.

**Cost.** One field between nodes. A limited token gets no `first` for such an id, even if the message was its own.
