# After an outage, a busy pair's mail stayed late

`topic_changes_keep_mail_late`.

**Who found it.** One of our testers.

**How it showed.** One actor sent another ten messages a second, of twelve kinds in turn. After its receiver had been away for 40 s, the mail stayed over 30 s late on an idle cluster. No release had this bug.

**The cause.** A fix for [busy pairs](bug-busy-pair-keeps-its-topic.md) changed their topic every second, also while the mail waited. Each stretch then waited for the one before.

**The fix.** That fix is undone.

**Test.** None is left, since no pair changes its topic while it has mail. The tester's case holds.

**Cost.** The old bug is back.
