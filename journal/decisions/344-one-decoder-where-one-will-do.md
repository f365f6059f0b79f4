# 344. One decoder where one will do

**The problem.** vtprotobuf wrote two decoders for every message: one that copies strings and bytes, and one whose
result points into its input. The second was 27,000 of 84,282 generated lines, and about a dozen messages used it.

| Option | Generated lines | Cost |
| --- | --- | --- |
| Keep both for all | 84,282 | None. |
| Keep only the one in place in the journal, the router and replication, and copy the input first | about 57,000 (estimated) | A field that is kept now keeps its whole message. |
| **Generate the one in place only for the messages that use it** | 65,382 | A plugin of 23 lines. |

**Why not the second.** It was the plan. A benchmark decoded a head with a state of 2,000 bytes and kept only its 16
bytes of names, as an active actor does once its state has changed. Three runs, alternating, on a busy machine:

| Decoder | ns a head | Bytes kept |
| --- | --- | --- |
| Copying | 1,274, 1,408, 1,294 | 16 |
| Copy first, then in place | 1,217, 1,186, 1,180 | 2,048 |

So it was a tenth faster, and would keep a second copy of the state beside such an actor. An actor's key would likewise keep
the request that it came in. And the slices that it gives are not clipped, so an `append` to one field writes over the next.

**The choice.** `buf.gen.yaml` lists the messages. The plugin only gives its output another file name. Every
decoder that is left has the lines that it had, though some have their cases in another order.

The router's `Answer` used it too, and holds most of that package's messages. It was decoded in place, encoded again
and decoded again, to spare a large reply a copy. Now that one field is cut out, and the rest is decoded once:
196, 186 and 193 ns before, and 118, 102 and 98 after.

**A miss.** The aim was 27,000 lines, and 18,900 went.
