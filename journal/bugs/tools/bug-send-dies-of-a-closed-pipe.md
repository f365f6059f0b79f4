# `keelhaul send` died of a closed pipe, and named no id

`send_dies_of_a_closed_pipe`

**Who found it.** One of our testers.

**How it showed.** With its output piped to a reader that had gone, it applied a payment and died of SIGPIPE. A script that tried again paid twice.

**The cause.** Go ends a process that writes to a broken standard output, unless it has asked for that signal. SIGHUP ended it likewise.

**The fix.** `send` asks for SIGPIPE, so the write fails, and it exits 3 with the id. For every command SIGHUP is an interruption like SIGTERM, except under `nohup`.

**Test.** `TestBugSendDiesOfAClosedPipe`.

**Cost.** None.
