# A Go client that is further away than its `AttemptTimeout` never gets through

`far_client_never_connects`. **Open.** It breaks P78. It gives no wrong answer.

**How it shows.** [A stream at round trips of 1.6 s](bug-overload-outlasts-heal.md#cost) was known to take minutes. In `TestBugFarClientNeverConnects` the client's connections have expired, and it has never had a slow answer.
Its one message is still unanswered after five minutes.

**Cause.** A dial gets `AttemptTimeout`, 1.4 s by default. A request gets more only once that node has given a slow answer, which it never has time for.

**Tried.** We gave a dial three times as long. The client's other tests passed, and this one failed as before: by reading, the request is given up after 1.4 s all the same.
Patience would have to grow with silence itself. That delays leaving a paused node, for every client, which is why [its like was dropped](bug-overload-outlasts-heal.md#tried-and-dropped) before.

**Meanwhile.** Set `Config.AttemptTimeout` well above the round trip. With 2, 3 and 5 s the message took 6.8, 7.7 and 4.8 s (one run each).
