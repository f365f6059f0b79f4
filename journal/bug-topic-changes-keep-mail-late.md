# After an outage, a busy pair's mail stayed late

`topic_changes_keep_mail_late`.

**Who found it.** One of our testers.

**How it showed.** One actor sent another ten messages a second, of twelve kinds in turn. After its receiver had been away for 40 s, the mail stayed over 30 s late on an idle cluster.

**The cause.** [The fix for busy pairs](bug-busy-pair-keeps-its-topic.md) changed their topic every second, also while the mail waited. Each stretch then waited for the one before, for about as long as it took to make.

**The fix.** A pair does not change again while mail from before its last change is undelivered. So a backlog has two stretches at most.

**Test.** `TestBugTopicChangesKeepMailLate`.

**Cost.** Two more fields in a pair's count, from version 8, and one more read when a change is due.
