# An id that was left in doubt could never be used again

`expired_id_is_never_free`. It came with [the fix for a repeat that waits](../clients/bug-waiting-repeat-outlives-its-id.md).

**Who found it.** One of our testers.

**How it showed.** A send with `ForgetID` ended as unknown. Once the retention had passed, each new message with that id got `expired`, for as long as the client lived.

**The cause.** A client keeps the age of a doubt until a caller is told how it ended, and `expired` is no such end. It cannot tell a new message from a repeat, and had no way to be told.

**The fix.** `Forget`, in all three clients, frees an id that has got `expired`. It frees no other, since a program may forget a message and then repeat it.

**Tests.** `TestBugExpiredIDIsNeverFree`, and "an id is freed only once it has expired" for Python and TypeScript.

**Cost.** A flag for each doubt. A program that reuses ids must call `Forget`: to let the id go unasked would apply a repeat twice.
