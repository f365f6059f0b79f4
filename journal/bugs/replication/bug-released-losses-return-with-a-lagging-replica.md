# Released losses are listed again if a recovery keeps a replica that missed the release

`released_losses_return_with_a_lagging_replica`. Open.

**Who found it.** An independent tester.

**How it showed.** Three lost fees were made up for, a replica of their receiver went down, and the losses were released. A second forced recovery kept that replica. The receiver had all its fees, and `keelhaul mail` listed three as lost.

**The cause.** [A release is a row in the receiver's slice](../mail/bug-restore-lists-released-mail-as-lost.md), and goes back with it. The making up comes before the release, so a replica can have the one without the other.

**What was considered.** No code was tried. The sender's shard or the table could keep the release, and the scan leave those losses out. But a replica that went down before the making up has the same list, and there the losses are real.
The messages that make up for a loss are ordinary ones, so nothing tells the two replicas apart. A fix needs the operator to name those messages, or the list to mark a loss as released before. Both change the API and what is stored.

**Meanwhile.** Make up for a loss under the same ids each time, so that a repeat is dropped. `docs/recovered-mail.md` had promised more, and now says this.

**Test.** `test/bugs/real/released_losses_return_with_a_lagging_replica/run.py`, which is expected to fail.

**Since then** [a check of that proof](../../decisions/356-twelve-proofs-checked.md) has found a fix that needs no word from the operator. It is not built.
