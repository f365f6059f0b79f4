# With no sandbox, four kills bar a sound message for over a minute

`four_kills_bar_a_message`. **Open.**

**How it shows.** It is what is left of [kills_bar_a_message](bug-kills-bar-a-message.md). In a program with no working sandbox, a message that was running at four kills fails unrun for 80 s,
and eight times as long after each further one. Nothing is lost: a client gets an error, and mail or a timer is tried again or parked. `TestBugFourKillsBarAMessage` shows it.

**Why it is not fixed.** Such a node finds the same record after four kills as after four runs of a handler that calls `os.Exit` or takes all memory. A term that stayed under 15 s
would let that handler kill a node four times a minute, for ever. Only a run in another process tells them apart, and that is the sandbox.

**What was tried.** We kept the term at 10 s. The test passed, and a handler that crashes only in a node then killed 43,200 times in a month (`TestACrashThatNoSandboxShowsComesEverMoreSeldom`).
To grow the term only for crashes that Go reports would leave `log.Fatal` and hunger for memory without a bound, since neither leaves a report.

No rule can do both. A handler that sends its process SIGKILL leaves the very same record as a kill from outside. If the message runs again within 15 s of every such death,
that handler kills without end; if it does not, enough kills hold a sound one up.

**To avoid it,** use `keelhaul.Main` or set `Node.Isolate`, and have `Setup` open no port when `keelhaul.Sandboxed()`.

**Since [a sandbox only rehearses](bug-sandbox-refusal-is-final.md),** a call must in the end run in a node, so kills can meet it there again. With a sandbox it is then held for the same terms, but never for over 11 minutes: a client gets 503, and mail is parked only after 2 minutes.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
