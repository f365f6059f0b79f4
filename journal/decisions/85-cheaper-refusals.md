# Cheaper refusals

**Problem.** [82](82-overload.md) left two things. A flood by HTTP cut goodput to as little as 72% of saturation, since a refused request is
still read and answered. And a send whose predecessor had been refused waited out its time-out.

## Refusing

We made two attempts. The short cut of [09](09-past-net-http.md) carries refusals too. And the gateway's two refusals are now encoded
once, where making each had taken 3% of a flooded node.

`bench/strain.sh flood` on an idle machine, three runs in turn. The later commit has that hour's changes to the store as well.

| | Before, `8d00627` | After, `85728d7` |
| --- | --- | --- |
| Goodput, events a second | 7,028; 11,342; 10,199 | 11,150; 14,983; 13,511 |
| Of saturation | 63, 93, 85% | 75, 94, 85% |
| Peak memory of a node, MiB | 826 to 989 | 556 to 606 |

**The target of 90% is still missed.** Serving became cheaper by about as much as refusing did. In a profile of a flood, between the two attempts,
reading and answering took 47% of the CPU, and 21% of the whole was system calls, which a refusal needs just as an acknowledgement does.
By that profile a refusal costs some three tenths of an event. Even these figures are kind: 16,000 connections that each wait for
their answer offered only 1.4 to 1.7 times saturation. A node cannot refuse single requests cheaply enough to take a true
threefold flood of them. That needs batches, or a proxy that limits the rate.

We could raise the figure by reading fewer requests, and leaving the rest in the kernel. They would then wait where no time-out
is counted, which is no better for the client.

## Behind a refused predecessor

We first thought of remembering the ids that were refused. But a batch is refused unparsed, which is what makes that cheap, and the
successor may come through another node. So a gateway remembers only *that* it has refused a send in the last second. Meanwhile it tells hosts to
wait for a predecessor no longer than the turnstile would have kept it, 250 ms, and then to answer 425 as usual.

This shortens the wait, and does nothing for goodput. `bench/strain.sh overload client --distribution zipf` on a busy machine gave 133 to 152%
before and 109 to 139% after, with 28,000 to 41,000 answers of 425 either way. Answers of 503 fell from 6,000-17,100 to 1,800-3,400,
but the Go client's patience changed between the two commits as well.
