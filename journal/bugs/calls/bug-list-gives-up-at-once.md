# `keelhaul list` gave up at the first 503

`list_gives_up_at_once`

**Who found it.** One of our testers.

**How it showed.** By reading: `--timeout` is how long to keep trying, but `list` asked each `--url` once, so a failover or a 429 ended it.

**The cause.** Only the commands about one actor use the Go client, which retries.

**The fix.** `list`, `parked list` and `parked show` ask again for each page, for up to `--timeout`, once a node has said 503 or 429. If no node answers at all they still fail at once.

**Test.** `TestBugListGivesUpAtOnce`.

**Cost.** In a minority they exit 3 only after `--timeout`.
