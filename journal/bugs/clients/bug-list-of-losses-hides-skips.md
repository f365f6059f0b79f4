# The list of losses did not say which had been skipped

`list_of_losses_hides_skips`.

**Who found it.** A review.

**How it showed.** An operator skipped two repeats, and their receiver then lost the skips in a recovery. `keelhaul mail` listed two lost messages, and did not say that they had been parked as possible repeats. Making up for them would charge twice.

**The cause.** The shard counted them, and the command could print the count. The router left it out of the API's answer. The tests asked the shard directly.

**The fix.** The router passes it on.

**Test.** `TestBugListOfLossesHidesSkips`, through the HTTP API.

**Cost.** None.
