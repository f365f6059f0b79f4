# A revoked token kept all of a node's connections

`revoked_connections`

**How it showed.** Five minutes after a revocation the thief still held every connection, with a health check now and then.

**Cause.** A connection that had once shown a token was never judged again.

**Fix.** A connection's [seat](bug-strangers-keep-their-places.md) belongs to the last good token that it carried. Once that is
revoked or has expired, the connection is the first to go when a seat is needed, and is closed after its next request unless that has a good token.
So a client that rotates its token keeps its connections.

**Test.** `TestBugRevokedConnections`. **Cost.** See the seats.

**Attacked.** The first case holds. The test still passes if a revoked token's seats are not the first to go, since the other two rules free them too.
