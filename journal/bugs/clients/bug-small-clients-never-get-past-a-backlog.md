# The Python and TypeScript clients never got past an actor's backlog

`small_clients_never_get_past_a_backlog`.

**Who found it.** One of our testers.

**How it showed.** The Python and TypeScript clients got no message through to an actor that was busy with mail, however long the call was allowed. Plain HTTP sends, with a longer time-out, took 3 s.

**The cause.** The mailbox held more work than one attempt has time for. Each retry joined it at the end, and had expired when its turn came.

**The fix.** An actor remembers the ids that expired in its mailbox, and a retry of one goes to the front. It has waited its turn, so mail is not starved. Longer attempts would have
needed changing in three clients, and would have made them slower to leave a paused node.

**Test.** `TestBugClientNeverGetsPastABacklog`.

**Cost.** Up to 2 KiB for an actor while it is that busy.

**What is left.** An actor remembers 256 ids, and a message that names a predecessor does not go to the front until its client sends it without.
