# A client repeated a message whose id had expired

`client_resends_a_forgotten_id`

**Who found it.** One of our testers.

**How it showed.** A Python program got `Unknown` for a message with `ForgetID`, which was applied. After the retention it sent that actor something else, and the first message
was applied again. TypeScript did the same, and so did a Go client that had been cut off for that long.

**The cause.** A client repeats a message in doubt before the actor's next one, to keep their order. The doubt had no age.

**The fix.** A client knows neither the retention nor which messages have `ForgetID`, so it only says how old each doubt is, in `Keelhaul-Doubt-Seconds`. If the id could be gone
by the end of the request, the node answers 410 `expired`. The client then gives the message up, and the actor's later ones go on. Messages whose ids are kept are settled as before.
It is a header because a node of an earlier release would refuse a batch's entry with a new field. See `internal/gateway/doubt.go`.

**Tests.** `TestBugClientResendsAForgottenID`, and "a doubt that has outlived its id is given up" for Python and TypeScript.

**Cost.** A new header. A message that is given up may never have been applied; its caller was told `Unknown`.

**What is left.** Both the client and the node must be of this release. A copy that lies in a paused node for the whole retention is still a late redelivery.
