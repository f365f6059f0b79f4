# A replay applied a refused record that its producer had written anew

`replay_applies_a_refusal_that_was_sent_anew`.

**Who found it.** An independent tester, in the work of decision 625.

**How it showed.** A bad release refused a fee of 900. Its producer wrote it anew, and the operator left the first out of the redo. After a restore and a `resume` the ledger had 1,800.

**The cause.** The replay sent every record, and the mended release accepted the one whose refusal the restore had lost. Passing over it, as 0c2b6e74 did, loses what only a redo had applied. Neither the source nor the cluster can tell the two apart.

**The fix.** A replay does not send a record that has a refusal's letter. It writes another letter, which asks. To put that back does no harm if a redo or another letter has applied the event.

It is not whole: once the topic has dropped a record's letters, a replay judges it anew.

**Test.** `TestReplayAsksWhetherARefusedEventIsStillOwed`. Two tests now expect the replay's letters, and the operator of the drawn books puts them back.

**Cost.** After a restore the operator must put back the letters of refused events that are still owed. A replay also asks where the cluster has the event, or a later record brings it.
