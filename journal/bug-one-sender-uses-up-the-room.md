# One token or one handler can use up the room of all

`one_sender_uses_up_the_room`. **Open.**

**How it shows.** It is what is left of [one_token_fills_the_disk](bug-one-token-fills-the-disk.md) and [runaway_mail_fills_disks](bug-runaway-mail-fills-disks.md). The nodes stay up, and reads and
deletions go on. But everybody's large sends get 429 until there is room again, and if the culprit goes on with small ones, so do all others. Nothing is lost. `TestBugOneSenderUsesUpTheRoom` shows it.

**What was tried.** Holding large and multiplying turns first leaves half of the reserve to small ones. That buys time, and no more.

**Why it is not fixed.** What is stored belongs to actors, and no token is charged with it. To refuse only the culprit needs a quota that is kept across shards, which is a new feature.

**To avoid it,** alert on free space and on `keelhaul_host_mail_backlog_seconds`. Revoke the token or mend the handler, and make room.
