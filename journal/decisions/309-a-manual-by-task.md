# A manual by task: the pages on building

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). The pages came over, corrected for the fixes since ([348](348-the-release-brought-over.md)).

**The problem.** The twelve pages on writing and calling actors had 20,150 words. An engineer who tried the product from the documents alone found that a third of the page on actors
was about crash sandboxes, that mail, sequel, slice and the two meanings of "token" were never defined, and that there was no saga. The pages had grown by a sentence for each fixed bug,
and earlier cuts had kept every fact by compressing the sentences.

**The options.**

| Way to get shorter | Verdict |
| --- | --- |
| Compress further | It is what had made the pages hard to read. |
| Move the rare cases to an appendix | Not tried. It keeps the words, and a second copy of what the doc comments say. |
| Leave things out, by a rule | Chosen. |

The rule: a fact stays if a user needs it to avoid a wrong result, or for a first try. It goes if it is mechanism, or if an error says it at the moment that it matters.
A detail of one function goes to its doc comment, and one of a route to the OpenAPI document. Figures stand only in docs/performance.md.

| Page | Words before | After | What went |
| --- | --- | --- | --- |
| actors | 3,357 | 1,500 | The sandbox's rules. It gained the saga. |
| calls | 1,770 | 772 | Options that the doc comments have, and the operator's steps |
| stored-values | 2,043 | 784 | Ties between conversions, and values of earlier builds |
| http-api | 4,254 | 1,967 | The routes behind operators' commands, which OpenAPI lists |
| All, with two new pages | 20,150 | 10,559 | |

"Changing a type" was a table of twelve rows and three columns, whose third was about old nodes. It now has six rows and one example, and old nodes have a paragraph of their own.

**The saga has no deadline on its payment.** The obvious form gives the call a deadline, and refunds if `MayHaveActed`. But an attempt that was cut off can reach the service after the refund,
and the customer then pays for a cancelled booking. So a timer cancels the booking, the call runs to its answer, and a late success is refunded by its receipt. `examples/saga` tests seven endings.

**How it was checked.** A script took the Go, Python and TypeScript blocks out of the pages, filled in what they elide, and ran them on three real nodes. The page on Kafka was followed with a real broker and database.
That was done once. Only the tutorial, the saga and the links are held by tests, since the other blocks are fragments, and a harness for them would be longer than they are.

**What we got wrong.**

- The first draft dropped several promises that test/record/PROMISES.md cites the manual for, such as that a listing has each actor once. A promise is not needed to avoid a wrong result, so the rule let it go. Read that list before the next cut.
- Running the examples showed two gaps that the old pages had too: `keelhaul erase` asks for confirmation, and so fails in a script, and the connector's `check` fails if `dev` is still starting.
- The old page told a reader of the feed to drop its rows only after a restore. It must do so after falling behind the retention too, since a copy does not name the actors that ended meanwhile.
- The tutorial first began with `make build`. That has other flags than a plain `go build`, so a newcomer compiled everything twice: 446 s for the page's commands, from an empty build cache on two cores.
  With `go build` it took 159 s. Those are single runs with the modules already downloaded, and the machine was busier in the first.
- It also ended with `keelhaul status`, which a script saw say "healthy" within a second of the kill, before gossip had noticed. It now reads from the restarted node.
