# The command stopped at its first address

`command_stops_at_its_first_url`.

**Who found it.** One of our testers.

**How it showed.** With the first of three nodes paused, `send` and `get` took over 15 s. With it cut off, `list` and `parked` failed.

**The cause.** Each address had the whole `--timeout` in turn, and a 503 ended the command.

**The fix.** A read goes on to the next address after a 503, a 429 or a second of silence, and takes the first answer. The check that some node is up asks all at once.

**Test.** `TestAnyNodeThatAnswersWillDo`.

**Cost.** A slow read may be made at several nodes. `status` may then show the view of another node than the first; it names which.

**What is left.** A change, such as `node drain`, still waits out `--timeout` at a silent address, since two at once could both be carried out.
