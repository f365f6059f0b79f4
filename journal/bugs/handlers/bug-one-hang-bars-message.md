# One hang barred every other message with the same body

`one_hang_bars_message`

**How it showed.** After a handler had hung once, later messages with that name and body got 500 unrun until the node was restarted, whatever their id and the state.

**Cause.** The host guessed from the body, and from four hangs of one kind, that a message would hang too, and never tried it.

**Fix.** Only the very message that still hangs is treated differently. Its retries run in the sandbox, where they can be ended. So that they leave their
actor time for others, they fail unrun for 15 s after each of its overruns, unless they are parked. With no sandbox they fail until the first run returns.

**Tests.** `TestBugOneHangBarsMessage`, `TestBugHungBarsSoundMessages`.

**Cost.** Each new message that hangs holds its actor for a time-out, where the fifth used to fail at once, and retries take up to 4 s in 19. Abandoned goroutines are
bounded by quarantine alone: four for a handler, or 1,024 with no sandbox.
