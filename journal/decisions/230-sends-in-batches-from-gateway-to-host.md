# Sends go from the gateway to the host in batches

## The problem

A batch of 500 sends was one request only as far as its parser. From there each send had its own protobuf request and answer, even for a host in the same process, its own task in the admission queue, and five closures.
The host could not pay for anything once a batch, since it never saw one. And JSON was parsed twice for each body: once to find its end, and once to normalize it.

## What we built

- **The router takes a request's sends at once.** Those for this node's actors are cut into tasks of 128 small sends, so that none overdraws a round of the queue by much. Each task is one call of the host.
- **Each send is still answered by itself,** into its place among the results. Any that the host does not settle, as in a failover, goes on alone by the old path, under the same request number.
- **Single sends join a task** while another of their flow is in the queue, behind which they would wait anyway. So nothing lingers on an idle node. Sends that another node forwards come singly, and are joined the same way.
- **The Go client sends binary frames** to the same route. A frame only gives each field's place. The checks of tokens, names, ids and bodies are the code that checks JSON, and a fuzzer holds the two forms to the same outcome.
  The routes say whether the cluster takes frames. A node or proxy that turns one down with a 4xx gets JSON from then on.

The design had frames that are split by shard. They have no such field: the client's routes may be stale, so the node must hash each address anyway. The client sorts a batch by slice, which gives the host its runs.

## What it gained

By the profiles of three saturated nodes on four busy cores, with the Go client and no TLS, serving HTTP took 7.8 µs an event before and 3.9 after. Both include the part of the host's admission that runs on the request's goroutine, about 1.3 µs after. That is one run each, with the host's lanes landing between them.

We have no figure for the batches apart from the frames. The frames, with [the shorter pause](231-a-refusal-costs-milliseconds.md), were timed against their parent on 32 cores, and **that showed nothing**: 263, 183 and 190 µs an event, against 202, 373 and 172.
The machine was starved. Its processors waited for 27 to 330 s in each run of 20, and the rate followed that wait, from 20,000 to 100,000 a second.

## What we did not build

**Forwarding in batches.** One answer for a forwarded batch would wait for its slowest actor, and a chain that needs `predecessor_repeated` to go on would wait for itself. So it needs partial answers, with tickets, and a budget for the replies that wait for collection.
The transport already shares its writes among calls. By the profile, encoding, routing and decoding the forwarded calls take about 5 µs of the 117 of an event in JSON batches, and about 6 of 214 for single requests. We did not think half of that worth a second protocol, and have not measured one.

**Single requests at 100 µs.** They took 225 µs on four shared cores, before the store's and the record's changes. Of that, all of HTTP, the gateway and the router's first step were 40, with 13 for the one write of each response.
In that profile most single sends found the queue empty, so few were joined. Most of their cost lies below the router, where 256 callers make small entries.

**One allocation for a frame's sends.** It would save some 100 ns a send, by our estimate, and one message in a stuck mailbox would keep its whole batch in memory, uncounted.

## A test that would have passed for nothing

One test keeps a client's batch and posts it later, to see that the late copy does not overtake. It posted the frame as JSON, got 400, and passed. It now keeps the type, and demands a 200.
