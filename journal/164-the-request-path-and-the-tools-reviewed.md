# 164. The request path and the operator's tools, reviewed

Someone who wrote none of them read the changes from `4401034` to `399ca76`, looking only for lost turns, messages applied twice or out of order, a false "applied" or "not applied",
crashes, hangs and holes in security. It was a short review, by reading. Only the two findings were run.

## Found, and fixed

- [A backup could copy another cluster](bug-backup-copies-a-stranger.md), or take its id and lineage, where a member's address had passed to that.
- [A repeat with an unknown field](bug-flawed-repeat-breaks-chain.md) dropped out of its batch's chain, and its successor overtook.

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

Not read: `internal/sealed`, the express lane, the salvage planner, the OpenAPI document, and the Go client beyond its batches and doubts.
