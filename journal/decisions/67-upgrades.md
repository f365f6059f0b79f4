# Upgrades

## An old host with newer actors

A shard can fall to an old node after a new one has migrated some of its actors. Refusing the shard, or handing it to
a newer node, would make placement depend on the application, and there may be no newer replica alive. So the old
host serves what it can and consumes nothing else.

Clients used to get 500 `handler_failed` for that, which the Go client gives up on after a few tries. They now get
503. Mail and timers still count as failures and are parked, because an upgrade that has stopped halfway should
be visible. That heals with no new mechanism: the last old node cannot go without its shards getting new hosts, and
each new host retries what is parked.

`go test ./test/upgrade -v` runs two real programs whose states share no field. It upgrades one node of three, kills
it, waits until the old ones have refused newer state and parked newer mail, and then finishes. In the first run
7,437 sends, each with a piece of mail and a timer, added up 1.6 s after the last node was whole, and thirty watchers
had seen every turn once.

## The cluster version

The table's version already rose, but nothing read it, and nothing kept an old program out afterwards. Collections
are the first new kind of entry, so they are version 2, and the gate is in real use. The host checks it, not the
replicas: by the time a replica sees an entry it is too late to refuse. The old program in the test is today's code
held at version 1, since there is no earlier release to run.

## Golden files

Decoding stored bytes shows too little: two versions could both decode an entry, and write different rows. So
`test/golden` keeps entries together with the rows that they must leave, a data folder with work left undone in
it, and the number and type of every field. The transport keeps its frames.
