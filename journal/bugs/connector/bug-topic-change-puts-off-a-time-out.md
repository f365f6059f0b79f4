# A change of topic put a time-out off by an hour

`topic_change_puts_off_a_time_out`.

**Who found it.** One of our testers.

**How it showed.** A depot had a backlog of sound mail for a planner, and then lost its majority. Three of the planner's four questions, with time-outs of 2 s, were still open after 40 s. No release had this bug.

**The cause.** A fix for [busy pairs](../mail/bug-busy-pair-keeps-its-topic.md) treated mail that waited for its old topic like mail behind a parked message.

**The fix.** That fix is undone.

**Test.** `TestBacklogPutsNoTimeOutOff`.

**Cost.** The old bug is back.
