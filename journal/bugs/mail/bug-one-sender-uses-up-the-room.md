# One token or one handler can use up the room of all

`one_sender_uses_up_the_room`. **Open.**

**How it shows.** It is what is left of [one_token_fills_the_disk](../replication/bug-one-token-fills-the-disk.md) and [runaway_mail_fills_disks](../replication/bug-runaway-mail-fills-disks.md). The nodes stay up, and reads and
deletions go on. But everybody's large sends get 429 until there is room again, and if the culprit goes on with small ones, so do all others. Nothing is lost. `TestBugOneSenderUsesUpTheRoom` shows it.

**What was tried.** Holding large and multiplying turns first leaves half of the reserve to small ones. That buys time, and no more.

Then we built two rules that need no configuration. For both, a host counts in memory what each token's turns have added, and lets some tokens go on until three quarters of the reserve are gone.
*Light* spares a token that has added less than a sixteenth of the reserve. *Not the heaviest* spares all but the one that has added most.

Each ran once on one node with a disk of 192 MiB, whose reserve is 48. The culprit stored states of 256 KiB until room was low. The table has how many sends of 256 KiB another token then got through,
and after those, how many of 1.5 KB.

| The other token | As it is | Light | Not the heaviest |
| --- | --- | --- | --- |
| has stored nothing | 0 and 7,536 | 6 and 6,922 | 72 and 0 |
| had stored 50 MiB, more than the culprit | 0 and 7,536 | 0 and 7,536 | 0 and 0 |
| had stored 4 MiB, and the node restarts when full | 0 and 7,632 | 6 and 6,003 | 0 and 7,632 |
| had stored 4 MiB, and the culprit's small sends cause large turns by mail | 0 and 7,647 | 0 and 7,647 | 0 and 7,647 |

Neither was kept. *Light* gives a few sends to a token that is hardly used, and none to one that carries the business; a restart gives the culprit as many. *Not the heaviest* takes the wrong token
in the second row: the culprit got 147 sends in place of 75, and left 10 MiB, at which small sends and mail stop too. That is worse than the bug. Neither sees mail, which bears no token.

**Why it is not fixed.** What is stored belongs to actors, and no token is charged with it. Until another token asks, a culprit looks just like a cluster's only sound user. So a rule must either deny that user
much of the disks, or leave the others no more than a part of the reserve. How much each may have is for an operator to say: a quota that is stored, kept across shards and passed on by mail, which is a new feature.
The test's two senders also differ only in their addresses, by which no host tells callers apart. With quotas they would need a token each.

**To avoid it,** alert on free space and on `keelhaul_host_mail_backlog_seconds`. Revoke the token or mend the handler, and make room.
