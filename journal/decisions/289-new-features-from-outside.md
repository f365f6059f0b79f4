# Tokens, webhooks, bulk commands and the connector, tried from outside

A check by somebody who wrote none of them, from their pages and by reading. It used three real nodes on loopback, with keys, and one Kafka broker and one PostgreSQL server.
Each run took under a minute, so this is no soak.

## What was wrong

All five are fixed.

| Find | How it showed | Fix |
| --- | --- | --- |
| A batch lost its order if ids or keys came from the bodies | With C after B after A, and B a repeat, C was applied before A | The gateway built the chain before it had read those ids. It now does so afterwards. |
| `import` applied a webhook's event again | A CSV with the `IDFrom` column, and `--id load --id-field id`: one event counted three times in three runs. JSON Lines got 400. | The column filled no field, so no node saw the conflict. The header is now refused, for keys too. |
| `export` called a part the whole | Killed under a token with a key prefix and resumed by an admin, it wrote 2,148 of 3,000 actors and exited 0 | Its saved place names the token and the cluster's history, by a hash. |
| Records passed those that a forced recovery had lost | In 3 runs of 3, keys had their payments in the order 1, 4, 2 | `Keelhaul-History`, below. |
| An invalid message held up its actor's next ones | In virtual time, at 200 a second with one in 300 invalid, the longest wait was 770 ms | The host turns its successors back, as after "not yet": 14 ms. |

A backlog of 3,000 for one actor, with ten invalid, only went from 2.4 s to 1.7 s. We did not look into the rest.

### Keeping a send to one history

The connector looked for a new history once a second. To look more often only narrows the gap. To check at the gateway, as for `Keelhaul-Cluster`, misses a send that waits there through the recovery.
So a send may name its history, and the host compares that with its table just before the turn. The answer is 503 and not a final one, since the host's table may be what is behind.
The client then needs no new outcome: it retries until the connector notices. A send that names no history costs a comparison.

## What held

- Five limited tokens on every route of `/openapi.json`, in batches, and at a webhook by password, gzip and batch. Listings, exports, an index and the feed gave exactly the 1,000 of 3,000 keys, and no cursor of a listing or the index had another.
- Nineteen spellings of an id. Escapes, and `7` for `"7"`, are one id. Integers beyond 2^53 stay apart. Lone surrogates, `7.0` and a field given twice get 400. `0` and `-0` are two ids, which we left.
- "Not yet" in a batch, in Python and TypeScript, after a proxy had kept back each first request: every call ended with `NotYet`, and every late copy was barred. Released TypeScript clients get past it. Both are tests now.
- An import of 20,000 fees, with a node and then the command killed: the sum and each actor's order were right after a second run. So was a killed export under the same token.
- 86 variants of a CSV and a JSON Lines file, by `--dry-run`. None was misread.
- With `<`, `>`, `&` and U+2028 in strings, map keys, `,string`, `any` and raw JSON: repeats of 3d76f26's messages matched, in its folders and from its backup.
  The 24 unnamed calls that it and this build each made from one backup had the same keys.
- In Chromium, the console's list and an actor's page showed such keys, states, bodies and refusals as text.
- A PostgreSQL sink through three immediate shutdowns of the server, now a test.

## Left

An export still resumed if the same token's prefixes had been edited in `tokens.json` meanwhile. That and `-0` [were fixed later](../bugs/erasure/bug-cursor-outlives-its-key-prefixes.md).
Not tried: several brokers, the connector or the console under a limited token, limits that change during a watch, and `IgnoreUnknown` with `Convert`.
