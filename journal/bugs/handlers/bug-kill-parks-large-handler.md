# Two kills ended a sound handler that needs 160 MiB

`kill_parks_large_handler`

**How it showed.** On nodes of 512 MiB, a timer that was running at a kill was parked as out of memory, and all of its handler's messages then failed.

**Cause.** A sandbox had a quarter of the node's memory, and its own limit counted as the handler's crash.

**Fix.** It has as much as the node. Beyond a quarter it also ends itself when its control group is seven eighths full, since Kubernetes and systemd
would otherwise end the node with it.

**Tests.** `TestASandboxHasAllOfTheNodesMemory` checks the limit, and `TestRealFatalMessageUnderLoadGets500AndLeavesNoChild` that a runaway is still contained.
`TestAContainerIsFullByWhatItCannotDrop` reads made-up files; we have not tried a real container.

**Cost.** A runaway takes up to four times as much memory, and time, before it is ended. A handler that needs more than all of `--memory` still fails as a suspect.

**Attacked.** It held, in real children with a limit of 64 MiB. A handler that kept 20, 30, 40 or 48 MiB while it made garbage as fast as it could was never ended.
Six at once with 20 MiB each, which is too much for the child that they share, all returned. A real container has still not been tried.
