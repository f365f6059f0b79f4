# After a restore, a message that finds another state makes a second call

`restore_changes_request`. **Open.**

**How it shows.** An account owes 500 cents and is backed up. It is settled, and then gets a fee of 300. After a restore the two messages are sent again in the other order.
`settle` now asks for 800, under a new key, and the provider has taken 1,300 in all. `TestBugRestoreChangesRequest` shows it.

**The cause.** A key [is made from the call's cause and its request](../recovery/bug-restore-pays-twice.md), and this request is another.

**Why no choice of key mends it.** The restored cluster holds the same bytes whether the old one made the first call or not. If it did not, the right debit is 800.
If it did, it is 300. With the request left out of the key, the provider would take the call for a repeat, and the account would book 800 as paid when 500 were: another wrong answer, and one
that no comparison of keys reveals. Only the provider knows, so only an application that asks it, or an operator who compares the books, can tell.

**To avoid it,** send again in the first order, and let each message's mail arrive before the next; or hold back the messages that make calls until the books have been compared.

**Attacked.** An independent reviewer looked for a fix in the runtime, and agrees that there is none while a service can only be asked to act. An application has one more way: to make a call for each debt,
and give the provider a key that names the debt in place of the runtime's. Parcelwise cannot, since its `settle` is specified as one request for the whole sum.

**Attacked again: why not park the call,** as doubtful mail is? A receiver parks the few pieces for which it has a stub. A restored cluster has nothing of the sort, and a lost id looks like a new one, so it would have to hold every call, with no end.
And neither of an operator's choices would be right: to retry takes 1,300, and to skip leaves 500 taken and nothing settled. The money has to be put right at the provider either way.
Nor does it take a message that is sent again. If the lost `settle` never comes back, the next one asks for the same 800. The argument stands.

**Later.** Closed, as [entry 196](../../decisions/196-naming-calls.md) tells. The tests that are named above were replaced.
