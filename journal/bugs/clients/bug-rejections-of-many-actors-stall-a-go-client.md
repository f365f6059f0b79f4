# Rejections at many actors stalled a Go client

`rejections_of_many_actors_stall_a_go_client`

**Who found it.** One of our testers, in an attack on [an earlier fix](bug-rare-rejections-starve-a-far-go-client.md).

**How it showed.** Of 1,000 payments a second to 50 actors, one in five was misspelt. On an idle cluster up to a quarter of the sound ones timed out.

**The cause.** A send behind a rejected one waits at the host, and its whole batch with it. After a rejection a line avoids that by sending one message at a time, but it stopped too soon in two ways.
It took such a wait of another line for a round trip, and found that too dear. And it forgot its rejections whenever it was empty, as most lines are between two messages.

**The fix.** Round trips are timed by batches in which nothing names a predecessor ([since widened](bug-one-rejection-slows-a-burst.md)). A line that empties keeps its caution for 5 s. The first change alone ended the time-outs, and left waits of seconds.

**Test.** `TestBugRejectionsOfManyActorsStallAGoClient`.

**Cost.** A client remembers up to 4,096 actors that have lately had a rejection.

**What is left.** An actor's first rejection still costs those behind it one wait at the host, and so their batch.
