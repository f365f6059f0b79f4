# 164. The request path and the operator's tools, reviewed

Someone who wrote none of them read the changes from `4401034` to `399ca76`, looking only for lost turns, messages applied twice or out of order, a false "applied" or "not applied",
crashes, hangs and holes in security. It was a short review, by reading. Only the two findings were run.

## Found, and fixed

- [A backup could copy another cluster](../bugs/recovery/bug-backup-copies-a-stranger.md), or take its id and lineage, where a member's address had passed to that.
- [A repeat with an unknown field](../bugs/values/bug-flawed-repeat-breaks-chain.md) dropped out of its batch's chain, and its successor overtook.

## What was asked, and held

| Read | Question | Why it holds |
| --- | --- | --- |
| `gateway/chain.go`, `send.go`, `host/links.go` | Can a send be handed on for ever, block the flight, or be widened to nothing? | The second widening names no request, so the host cannot ask for a third. Each send is in the channel once at most. One that names only itself was refused before. |
| `gateway/shares.go`, `exchange.go` | Can a body that was cut be applied after its 429? | The cut is looked for after the read, and the body dropped. |
| `gateway/access.go`, `origin.go`, `watch.go`, `watchers.go` | Does a revoked token or a web page get through? Does an evicted watcher miss turns? | The token is judged again after a body and after each page. An eviction ends in nothing or a retryable error, and the clients resume by position. |
| `router/call.go`, `detour.go`, `search.go` | Can "not applied" follow a try that may have landed? | A lost try makes every later verdict of one try a 503, `predecessor_repeated` and a settled 500 among them. A go-between reports a lost call as lost. A node that is not ready says only 503. |
| `journal/barred.go`, `host/screen.go`, `untold.go` | Can a copy land after `settled`? | The bar is per sender and id, is committed before the answer, and is looked at again when a postponed copy returns. A failure that is told late goes the same way. |
| Python and TypeScript: lines, batchers, exchange, identity | Can a batch leave with a number above its send's bar? Can a doubt be dropped? | A batch's number is no later than its sends' attempts. Doubt is set before a request leaves, and ended only by an answer that rests on the journal. |
| TypeScript's `json.ts` | Do escapes or digits inside strings confuse the marking of large integers? | Escapes are consumed in pairs, and nothing inside a string is marked. |
| `keys`: the lock, empty types, proofs | Can a revocation be undone, or a proof pass for a packet? | Changes hold the folder's lock and sync it. A proof is sealed with other associated data. |
| `backup/restore.go`, `directory/recover.go`, the commands | Can a second restore claim success, or a plan be confirmed that has another keeper or range? | It fails once the cluster has opened. The code covers both. |

One thing was seen and left. A single send's actor type is checked before its body is read, and only its role afterwards. No command narrows a token's types, so that needs a file edited by hand during an upload.

## A second reading

Another reviewer attacked the two fixes, and found a gap in each; their entries say what. That one also read three more parts as they stand at `0d0d1c7`, for lost data and wrong answers.
Nothing was found. This too was short, and by reading alone.

| Read | Question | Why it holds |
| --- | --- | --- |
| `internal/express` | Can one request's bytes, fields or answer pass to the next? | The head is copied to a string and the body by the gateway. Both headers are cleared. No route that it takes uses the form that a request would cache. |
| | Can a request be served twice, or cut short? | Only exactly one whole request is served. All else goes to net/http unserved, with every byte. The filler that ends a long head is never given once a handler has begun. |
| `internal/sealed` | Can a stranger's bytes get through, or a stream lose some and go on? | A proof only admits to TLS, and is for one challenge. A packet that does not unseal is dropped. A spent ration or a retired key is an error of the read. |
| | Can an eviction look like "not applied"? | It closes the connection and gives no answer. |
| `placement/salvage.go`, `holding.go` | Can a slice restart from less than survives, or empty? | Each takes the furthest holding that can read it: by epoch, then by log, or by generation across a split. Rows are first cut to fit replicas that know of a later split. |

One thing was not proved. A remnant that is narrower than its row in the table would be passed over, since only replicas cut rows. We found no way to leave one without a replica or a table that shows the same edge.

Not read: the OpenAPI document, and the Go client beyond its batches and doubts.
