# 500. A bound on the handlers' series

## The problem

`TestMetricsOfARealNode` capped a node at 400 series, so that no client adds any and 300 nodes stay cheap to scrape.
[441](441-seeing-a-bad-release.md) gave each handler 11, and Parcelwise's node had 618. The test was changed to leave out all that
begins with `keelhaul_handler_`, provided that there were at most 11 for each handler.

## The verdict

That was weaker. It took the number of handlers from the very page that it checked. With 100 series added for handlers
that do not exist, it passed at 718. It never sent an unknown message to a known type, which is how a client would
reach these labels. And nothing bounded the 136 series behind `?steps=true`.

| Option | Verdict |
| --- | --- |
| 400 in all, with the handlers behind a parameter | Two alerts would be silent under a plain scrape. |
| 400 in all, with fewer series | The node has 399 of its own, and no fixed cap suits every program. |
| **A bound for each handler that the program declares** | Chosen. |

The test now takes the handlers from the program's definitions. Each may have 11 series. Every other series, whatever its
name, counts against the 400, and the steps may have 136. The same 100 false series fail it, at 499.
