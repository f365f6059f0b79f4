# A repeat that waited outlived its id

`waiting_repeat_outlives_its_id`

**Who found it.** One of our testers, in an attack on [an earlier fix](bug-client-resends-a-forgotten-id.md).

**How it showed.** A Go program got `ErrUnknown` for a message with `ForgetID`, repeated it at once, and waited out a cut that outlasted the retention. The message was applied twice, and the caller was told of success.

**The cause.** The age of a doubt belonged to the call. The first call got `expired` and was given up, and the repeat behind it went out as new. So did the next try of any loop, in all three clients.

**The fix.** The age belongs to the id. A client remembers when each doubt began until a caller is told how it ended, and each call with that id sends that age. So every repeat gets `expired`.
The errors, and `keelhaul send`, now say not to send such a message again. See `client/doubtstarts.go`.

**Tests.** `TestBugWaitingRepeatOutlivesItsID`, and "a repeat has the age of its id" for Python and TypeScript.

**Cost.** A client remembers up to 65,536 doubts, or twice that in Go. A loop that repeats after every `Unknown` never ends for such a message, unless it looks at the code.

**What is left.** A client cannot know the age of another's doubt, nor of one that 65,536 later ones have pushed out before it was repeated. Each `keelhaul send` is a new client.
A caller's repeat that then arrives after the retention is the late redelivery that `ForgetID` allows.
