# The gate on deploys

## The problem

A release that could not read what was stored used to start, pass its readiness check, and fail actor by actor. Nothing was lost, but the deploy went on to the
next node. In a trial of the product, a canary with a `Migrate` was put back on the first release: 33 of 200 actors answered 503, and `status --check` passed throughout.

Now that every value carries its schema, whether one type can read another is a pure function of two schemas. So it can be asked before the release hosts anything.

## Where the record lives

| Option | Why not, or why |
| --- | --- |
| The rows of schemas that each slice keeps | They say what was stored, and not what a running release may store next. Two releases could not be ordered against each other, and a start would have to ask every shard. |
| A row of the directory's own Raft group, with a copy in a new kind of row on each disk | The copies, their spreading, and their way through a forced recovery would all have been written a second time. |
| A field of the table's settings | Two lines of plumbing. But the settings change at each step of the roster, and the record, which may be megabytes, would go to every node each time. |
| **A row of the table** | The table is on every disk already, spreads by gossip, and outlasts a recovery. Backups carry the row in their manifest. |

The directory does not look inside the row. It offers compare-and-set on it, and the node judges. So of two releases that register at once, the second's swap fails,
and it is judged again with the first in the record. With that comparison taken out, `TestConflictingReleasesAtOnceDoNotBothPass` admits both.

## Starting a stopped cluster

A new release needs the directory's leader, and the directory's leader must be a fit node.

- **Fit, but hosting nothing until registered.** The smallest change. But the node is then preferred for its shards, takes them, and serves nothing. With the directory down, a sound new release would stop shards that old nodes could host.
- **Unfit, unless no other replica of the directory is willing.** The one willing replica may have the shorter log, and then nobody can win.
- **Chosen: fit for the directory alone.** One line in the election. A node whose own copy has all its schemas asks nobody, and a new cluster is founded with its founder's schemas, so neither waits at all.

The first design had a node exit as soon as its own copy refused it. A node that was down during a `schema forget` would then never start again, since it would exit before it had pulled the table.
So a copy can admit, and only the directory can refuse. If that does not answer for 10 s, the node exits on its copy's word.

## What counts as recorded

The prototype took a release for a rollback if its type's schema was recorded. That let through two releases that should fail:

- One that deletes a `Convert`, and keeps the type. So a schema is known only with every conversion that it was admitted with.
- One whose `Migrate` reads an older shape of version 1 than was last stored. That shape was recorded, so it passed with a warning. Our own table of verdicts caught this. The old type of a `Migrate` is now recorded apart, and is new whenever the present state is.

Replies are not judged where they are written. A reply to a client is JSON, and a question has no place for a `Convert` of its reply, so a rename there would be refused with no remedy. They are judged at the sequel that reads them.

The table says whether the sweep of old values has ended, and a restore takes that back until the hosts have looked. A restore with today's binary, of a backup from before yesterday's added field, would then be refused
for a sweep that needs it to host. So the record keeps that fact too, and it goes into the backup.

## Seeing what waits

| Option | |
| --- | --- |
| Fail `status --check` whenever the record has a schema that a running build cannot read | It fails in the middle of every deploy, which waits on that check. |
| Count the values of each schema | After a harmless rollback, of a field that was never set, it fails until every actor has had a turn. |
| Count the requests that get 503 | Sleeping actors go unseen. That is how `doctor` missed them. |
| **Each host reads a sample of its own suspect values, with its own types** | Exact up to 1,000 values a schema in a shard, and nothing is read if no schema is suspect. Refused requests fill in for what a sample misses. |

It works only while somebody looks, and keeps its result while the shard stays. We did not put it in gossip: a count that comes a second after the shard does would pass in just the second in which a runbook's loop asks.
Until a suspect shard has been surveyed, or while one has no host, the check fails and says so.

On three real processes, with 200 actors, `schema check --url` of the old binary said that 21 would wait. After the revert `status --check` never passed, and counted the same 21 (`test/release`).

Reading every schema back at each start also found a fault of the codec: a type that is defined as a recursive one wrote a schema that referred into itself, and could not be parsed. Its values would have been unreadable after any change of type.

## What it does not do

- A sample can miss a rare value in a sleeping actor. `schema check` then says that it may not be safe, but `status --check` passes until that actor gets a request.
- In the middle of a deploy, a busy new node may shed a shard to an old one. Its actors then wait, and the check fails until that node is upgraded, which stalls a script that waits for the check. The cure is to shed only to a build that can read the shard.
- The survey runs the program's unmarshalers outside the quarantine. A panic is caught, and an endless loop leaves the check failing.
- A node whose old copy still has a forgotten schema is admitted by it, and records it again.
