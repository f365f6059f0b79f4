# Each rejected message stalled a Go client's line

`rejected_messages_stall_a_go_clients_line`.

**Who found it.** One of our testers.

**How it showed.** Of 1,000 payments to one actor every fifth had a misspelt field. Most of the sound ones timed out, on an idle cluster.

**The cause.** Messages that were sent behind a rejected one wait out their time at the host. They then all left again, behind the next bad one.

**The fix.** After a rejection a line sends one message at a time, until 4.2 s have passed without another. That [starved far clients](bug-rare-rejections-starve-a-far-go-client.md), so now it does so only where rejections come close together.

**Test.** `TestBugRejectedMessagesStallTheirLine`.

**Cost.** Meanwhile that actor takes one message a round trip from this client.

**What is left.** The first rejection still costs its successors one wait, of up to a few seconds.
