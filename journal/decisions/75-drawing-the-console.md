# Drawing the console

Plain modules with no build step, 51 kB in all, so that Go alone builds the program. One function makes elements, and it
makes only text nodes of strings. The content policy requires Trusted Types and allows none, so `innerHTML` throws. To see
that the browser test would notice, we added an `innerHTML` and a foreign image; it failed on both.

## What the screenshots changed

We looked at 3 and 27 real nodes, and a stand-in for 300.

- **A line for each failover** reads well when one node dies. When 130 did, the first 150 lines hid the map. Now a change
  of more than 24 lines draws none, and the colours tell it.
- **Striking out a dead node's name** made it illegible at 9 px. It has a border.
- **The strip of all shards** showed no trouble at 2,048 shards, each less than half a pixel wide. Trouble is now a pixel at least.
- **Plots of a fixed two minutes** were mostly empty for as long as anyone looked. They grow from 30 s.
- **A series at zero** drew a red line under a healthy cluster. It is left out.
- **Repair listed each waiting shard,** the same line eight times. It lists the node that they wait for.

A real repair of 29 small shards was over between two looks, so the rows for moving shards have been seen only with the stand-in.

## Hostile text

Escaping was the easy part. A key with U+202E reverses the text after it, so such characters are spelled out. `JSON.parse`
rounds integers above 2^53, which are sums of cents here, so their digits are kept. And a browser resolves the path segment
`..` however it is escaped, so that key is refused with a word of advice, rather than fetching another route.
