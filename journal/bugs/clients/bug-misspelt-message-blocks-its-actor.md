# A misspelt message blocked its actor

`misspelt_message_blocks_its_actor`

**Who found it.** One of our testers, in an attack on that fix.

**How it showed.** A message that the program lacks was sent while its actor's host was paused. It ended as `Unknown`, and that client's later messages to the actor as `Blocked`.

**The cause.** The [look for a first answer](../values/bug-retry-of-retired-message-says-not-applied.md) said 503 when it failed, which means that the attempt may yet be applied. It applies nothing.

**The fix.** It says 429, with the reason. A client retries that, and is in no more doubt than it was before.

**Test.** `TestBugMisspeltMessageIsNeverInDoubt`.

**Cost.** While hosts run an earlier Keelhaul, such a message is retried until its time-out, where it used to get 404 at once.
