# Strangers, or one token, could lock every new client out

`strangers_keep_their_places`

**How it showed.** With 320 connections of clients open, a thousand strangers took the rest for good, and health checks failed too.
One token could do the same by itself.

**Cause.** The limit on all connections lay below the lobby, and turned a newcomer away before the lobby could close a stranger
for it. It knew nothing of tokens.

**Fix.** One place now decides, `internal/sealed/seats.go`. A connection takes a seat with its first good token, and the lobby has
what the seats leave, which is at least a sixteenth. So a newcomer is always heard. If all seats are taken, it gets one from a revoked token, or
from the token that has most, an idle one if possible. If its own token has most, the node hangs up as before, unless it asks for `/metrics` or
is a health check without a token: those are answered without a seat. Without keys, all callers count as one token.

A token could likewise take all of a node's watchers. It now loses its newest to a token that has fewer.

**Tests.** `TestBugStrangersKeepTheirPlaces`, `TestAClientWithAllConnectionsLocksOutNeitherMonitorsNorOtherTokens`, `TestATokenWithAllWatchersLocksOutNoOther`.

**Cost.** Clients keep a sixteenth fewer connections: 1,200 and not 1,280 at the least memory. One too many is now closed after its
handshake and first request, and not before. Each request hashes its token once more. Neither is measured. When clients have all
seats, a flood of strangers slows newcomers more than it would, since a stranger has a second's grace and the lobby is then small.

**Attacked.** The first case holds. But no test failed if the lobby lost its sixteenth, or did not shrink as seats were taken. `TestStrangersGetASixteenthOfThePlacesWhenClientsHaveTheRest` now does.
