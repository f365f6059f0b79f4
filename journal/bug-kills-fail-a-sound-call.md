# Kills of sandboxes, or a restart after old crashes, fail a sound call

`kills_fail_a_sound_call`. **Open.** A client gets a 500. Mail that is parked is kept, and tried again within 5 minutes.

**Two kills.** A call whose shared child dies is repeated in one of its own. If that is killed too, the call counts as having crashed it, and its code as deadly for an hour (`TestBugTwoKillsOfSandboxesFailASoundCall`).
The kernel's kill of a call that eats memory looks the same, and such a call must not be repeated for ever. More repeats would only raise the number of kills that it takes. We have not tried a fix.

**A restart.** Two crashes of any age put code on probation when a node reads its history, and [its failures in the sandbox are then final](bug-failing-code-kills-for-ever.md).
So a bystander that works only in a node fails for 10 s after each restart, while those crashes are in the history (`TestBugRestartFailsABystanderOfOldCrashes`).
The same rule keeps a daily timer from killing a node a day. A fix would have to save that code has passed a probation. We have not tried it.

**The way out.** Set up in the sandbox all that handlers need, and retry what is parked.
