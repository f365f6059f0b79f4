# A late panic beside busy handlers was never contained

`late_panic_beside_busy_handlers_kills_for_ever`. Fixed in part, and still open. It came with [rehearsals](bug-sandbox-refusal-is-final.md): `379c13b` took a suspect's turns in the sandbox, so the node never ran its timer.

**Who found it.** One of our testers.

**How it showed.** A handler leaves a `time.AfterFunc` that panics after 1.5 s, and one sound handler is busy too. The three nodes died 39 times in 70 s.

**The cause.** The node runs each call a second after its sandbox, and so dies a second after it. What the sandbox's crash had shown was lost twice over.
The division of its code among several sandboxes was only in memory. And nothing was concluded until its calls had been repeated, which takes more than that second.

**The fix.** In `internal/quarantine/groups.go`. A sandbox's crash goes into the history as a clue, which lists the code that ran there, and peers are told. The groups are worked out from the clues, so the next process carries on with the search.
After a node's crash outside any call, the clue is written at once. It then counts only if a node dies before a repeat has explained it, so a panic on a call's own goroutine starts no more sandboxes than before.

A timer of over 10 s outlasted the hold, and so killed again even once its handler was known. Such relapses now lengthen the hold, as other crashes do.
And a busy handler could crowd the culprit out of the 1,024 calls that had last returned, so that it was no suspect at all. The recorder now keeps a slot for each piece of code, up to 256.

Go's report cannot name the handler: the function of a timer gets no profiling labels, and is "created by time.goFunc".

**Test.** `TestBugLatePanicBesideBusyHandlersKillsForEver` and `TestBugBusyHandlersCrowdALatePanicOutOfTheRecord`. The tester's script now has 7 deaths beside one sound handler and 6 beside twenty, and then none.
P72 allows fewer, so the script now fails on more deaths than there are nodes, and is expected to fail.

**Cost.** That is more than the 3 deaths of `379c13b`: each round of the search can kill the nodes that host the handler, and narrows the suspects to an eighth. It is the price of saving nothing that a sandbox returns.
A timer of 15 s takes longer, since the hold must first outgrow it: 12 deaths in the first two minutes, and 2 in the next two.
After two crashes outside any call, every handler that had run in those processes is rehearsed for 10 s, and no longer only the busy ones.
The history has no new field. An older release takes a clue for a kill at which that code was busy, and rehearses it for 10 s.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
