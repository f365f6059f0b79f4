# Mail that multiplies fills the disks

`runaway_mail_fills_disks`. **Open.**

**How it shows.** A handler sends more of the message that it handles. The backlog [waits on the disk](108-mail-that-is-pulled.md) and delays no other kind, but it grows until the disks are full.
The nodes then exit, and all actors stop. Nothing is lost: make room, and start them with a handler that stops. `TestBugRunawayMailFillsDisks` shows the growth.

**The cause.** Each such turn is sound by itself, and its mail is promised once it is committed. Nothing limits how much mail may wait.

**Why it is not fixed.** The runtime cannot tell a runaway from a large fan-out that will end. It may not drop the mail. If it held back a kind's turns at a fixed size of backlog, a sound fan-out
of that size would never finish, since only those turns can use the backlog up. A fix needs a quota for each kind of mail that an operator can see and raise, which is a new feature. We have not tried it.

**To avoid it,** alert on `keelhaul_host_mail_backlog_seconds` and on free space. `doctor` names the message after 15 s.
