# A type that moved to another package stopped a binary state

**Who found it.** One of our testers.

**How it showed.** A gob state held a `Money` with an unexported field. A release moved that type, unchanged, into a package of its own. Each stored actor then got 503 for good.

**The cause.** Unexported fields have digests only if they are in the state's package, and the reader looked for the stored ones only there.

**The fix.** A reader that finds a fault judges again, seeing the unexported fields that the writer listed, in whatever package they are now (`binary_sight.go`). They must have the stored digests.
The fields of a map's key are not listed, so keys are tried with all unexported fields, with none, and with those of the state's package. The format is unchanged, and states that are stored already are read.

**Test.** `TestBugMovedTypeStopsABinaryState`.

**Cost.** A state that is refused, or whose types have moved, is checked up to four times. Others are as before.

**Still refused, in doubt.** A key's type that moves, in a state which also has keys with unexported fields that stay on the other side. Nothing is lost, and moving it back ends that.
