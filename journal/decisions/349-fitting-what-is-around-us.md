# Fitting what is around us

A trial of the product and a reading of its libraries' and platforms' documents left a list of small mismatches. These are the decisions among them.

## A certificate that runs out

With an `api.crt` that had 20 s left, `doctor` said "Nothing is wrong". Afterwards none of three nodes took a send, and all three were ready.

| When to warn | Verdict |
| --- | --- |
| 14 days before the end | A certificate that is renewed daily would warn for ever, and `doctor` would always exit 1. |
| **14 days, or a fifth of its life if that is less** | Chosen. Renewers commonly act with a third left. |
| Fail `/readyz` at the end | All nodes share the date, so a balancer would have none left. Not built. |

Prometheus cannot work that rule out from the seconds left, so a second metric has the verdict. A token does not record when it was made, so those that end within 14 days get only a note.
An expired certificate no longer replaces a valid one. A node still starts with one, since its clock may be what is wrong. The script that showed the fault now sees the warning in `doctor` and in the log; `keys check` says nothing of dates.

`api.crt` also replaced the node's own certificate for every name ([300](300-fitting-the-platforms.md)). That entry's fix no longer fitted: keys are now limited to certain hosts, and one name outside them spoils a whole certificate. So the node's own leaves such names out.

## `send` to a node that restarts

It exited after 16 ms of its 15 s, on purpose: an address where nothing answers is usually mistyped. But a script cannot tell that from a restart, and for a send the cost is a lost event.
It now says at once that no node answers, and keeps trying. Commands that only read still fail at once.

## Why mail is stuck

`pending` showed the sender of parked mail no note, and its receiver "Nothing is pending". Only the receiver knows what is parked.

| Option | Verdict |
| --- | --- |
| The command searches the list of all parked messages | It asks every shard, and limited tokens may not. Not built. |
| The sender's host asks the receivers | One actor's read would wait for other shards. Not built. |
| **The receiver lists its parked mail, and the command asks each receiver** | Chosen, within 3 s in all. The reason comes by the route that already guards it. |

## A token with its line end

Found by accident: the tutorial's test gave the Go client the text of `admin.token`. For a minute it retried a request that could never leave, and then said that the message may have been applied.
The fix of [301](301-settings-as-people-type-them.md) for the three clients came over.

## Without a choice

An interrupted `fdatasync` is made again, as `os.File.Sync` does. Gossip's protocol is pinned at 5, and its socket asks for 2 MiB. The connector's topics have segments of 50 MiB, the least that Confluent Cloud is reported to take, so a start may read that much.
Only the first of these has a test, and nothing ran against Confluent Cloud.

## Left

The clients follow no `HTTPS_PROXY`, and nodes read no `OTEL_*` variable. Both would change what running programs do at an upgrade, for a variable that was set for something else.
Also left: a hand-over to a dead node can take 7.5 s over slow links, the exporter of traces does not retry, and a PostgreSQL sink uses a subtransaction for each row of a refused page.
