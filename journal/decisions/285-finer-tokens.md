# Finer tokens

## The problem

A token could be limited only by actor type, so a carrier's could send the message that sets our rates. A scraper of metrics needed a token that reads every actor. And nothing said whose request a turn came from.

## A key prefix, on routes that span actors

| Option | Verdict |
| --- | --- |
| Refuse listings, indexes and the feed to such a token | Safe and short. But a customer's portal wants exactly "my shipments that are held". |
| Filter at the gateway | It cannot count, passes the feed's records on unread, and would give out cursors that hold others' keys. |
| Filter at the hosts | Chosen. |

The prefixes ride in the context of every read: the gateway puts them there in one place, and the router carries them over in one place. No route can forget to pass them on.
A walk over actors could still forget to look at them. So a route must say that it filters (`typeReaders`), and one that says nothing is for admins. A test takes all routes from `/openapi.json`, and fails for any that is open and not on its list.

Reading the code for other ways out found three, beside the answers themselves:

- A listing's cursor is the next row's key. It now names the start of the next prefix, never a row that was passed over.
- An index that cannot be built names the actor that it is stuck on. A token that may not see that actor gets no name.
- A feed's cursor has passed over the turns that its token may not see. With a wider token it would have had a silent gap, so the prefixes are in its digest. A cursor without prefixes is as before.

An index has no order by key, so a count for one prefix reads as many entries as one for all.

## Sends

Routes judged a send before they read its body, and looked at the token again afterwards only for its role. A token that was narrowed meanwhile kept its old reach, by type too.
Now `dispatch`, through which every send and erasure goes, judges each one last.

## Earlier releases

A separate file for limited tokens would let an old node run on and take them for unknown. But operators would have one more file to copy, and an old `token revoke` or `keys check` would not see it.
Every release reads `tokens.json` strictly, so a new field or role has it refuse the file. We rely on that, and test it with the last release's own tool. Cluster version 11 is reached by stopping all nodes, so no released host is ever sent prefixes that it would ignore.

## Who sent a turn

The token's name already went to the host with each send, for fair queues. The host copies it into the turn's record, which takes the name and three bytes: 10 for `carrier`, and none without keys.
A number for each token would save about six, and need a table that outlives revocations and travels with backups. The name is not in the receipt, so what counts as a repeat is unchanged.

## What each client can ask

A limit is tested through every client, so we listed what each had. Those marked *added* were missing. The console already had indexes, and search by the start of a key.

| | Go | Python, TypeScript | Command line |
| --- | --- | --- | --- |
| Feed | `Feed` | `feed` | `feed` |
| Indexes | `Find`, `Count` | `find`, `count` | `find`, `indexes` |
| Erasure | `Erase` | `erase` | `erase` |
| Listings | `List`; *added* `ListPrefix` | *added* `list` | `list` |
| Collections | `Items` | *added* `items` | *added* `items` |
| An actor's timers and calls | *added* `Pending` | *added* `pending` | *added* `pending` |
