# After a forced recovery, one late delivery stopped a sender's mail for ever

`late_delivery_blocks_mail_after_recovery`

**Who found it.** One of our testers.

**How it showed.** An account had taken ten fees, and was recovered from a replica that had four. A copy of the fifth, which TCP had kept in a paused node's socket, then arrived and was applied.
The eleventh and all later fees stayed in the outbox, with nothing parked.

**The cause.** A recovered receiver allowed each sender one gap, and any piece used that up, even one that jumped none.

**The fix.** A shard that has ever been recovered or restored accepts any gap before mail that is its sender's oldest. The sender has trimmed all before it, so nothing could fill the gap.
To count only real jumps would not do: a late copy of the seventh fee jumps one too.

**Test.** `TestBugLateDeliveryBlocksMailAfterRecovery`. One line of `TestMailIsTakenInOrderAndOnce` demanded the refusal, and was changed.

**Cost.** In such a shard the receiver no longer checks the relay's word that a run begins with its oldest mail. Gaps within a run are refused as before.
