# 600. The command line without its large type, and the shape of the code at 0.1.0

**The problem.** `cmd/keelhaul.cli` had 148 methods, the most of any type. Most were one command each, and every one could
reach the flags, the streams and the network. `bulkJob` embedded it. Nothing in the release was to change its behaviour.

| Option | Result |
| --- | --- |
| A type for each family of commands, which embeds `cli` | Not built. The count falls, and each can still reach everything. |
| A type for each family, with its own fields | Not built. Flags were already local to each command, so about twenty types would hold the same two pointers. |
| A package for each family | Not built. It adds exported names and lines, and 66 lines were spare. |
| **Two types that do not know each other, and commands as functions** | `connection` has 18 methods and cannot print. `terminal` has 4 and cannot reach a node. |

A script worked out what each method used, through all that it calls, and gave it only that as parameters: the connection, the
terminal, or just the writer for progress. So `new`, `disk` and `token` get no connection, and helpers that only fetch get no terminal.
The help of all 90 commands, and their answer to an unknown flag, are byte for byte those of the build before. Other output
rests on the package's tests, which changed only in how they make a command. No sabotage patches that folder.

**What it cost.** We guessed that most commands needed little of the type. But 38 of the 41 at the top need both halves,
and the gain is mostly in their helpers. The split added 8 lines, which joining `addresses.go` to `connect.go` took back: that is no saving.
Longer parameter lists put 21 more lines over 120 columns. Commands still change the connection's `urls` and `timeout` as they run.

**The tests of fixed bugs.** The last 132 files named `bug_*` joined the files of their behaviour. Apart from package clauses and imports,
the same 12,077 lines stand in the same packages, but for three that now say `cryptorand` and the layout's limit. The 359 tests in those files keep their
names. They are joined and not rewritten: they are still stories, and no tables of cases.

## The aims of the design review

| | At 5002eb52 | Aim | At 0.1.0 | What is left |
| --- | --- | --- | --- | --- |
| Most methods on one type | 161 | 40 for those that the review splits, 60 for any | 135, **missed** | See below. |
| Types that time a proposal | 3 | 1 | 3, **missed** | `commitScheduler` now owns the `pacer`, the rounds and the cork. The journal's `Appender` still decides by its own `tempo` when an entry closes. `group.proposing` remains. |
| Transcripts of election, health and retry | 0 | 40 | 34, **missed** | 28 in `replication` and 6 in `client`. Those two have 7 more, of rounds, windows and a heal. |
| Test files named `bug_*`, of no open bug | 733, with the open ones | 0 | 0, met | Functions are still named `TestBug…`. |
| Go files at the root | 23 | 6 | 6, met | |
| Packages of `test/` in the operator's command | 9 | 0 | 0, met | |
| Lines of Go, without tests, migrations and new features | 142,000 | 125,000 | 140,970, **missed** | About 16,000. |

Nine types have over 60 methods: `group` 135, `Directory` 114, `Router` 90, `Transport` 88, `Membership` 84, `activation` 81, `Disk` 78,
replication's `Store` 71 and `Host` 64. `Session` has 1, but embeds its parts, so its callers still see all their methods.

Types still point at their owners: `group` at its `Store`, `shard` at its `Host`, seven of the host's tasks at their `shard`, the directory's controller
at its `Directory`, and the disk's flusher, checkpointer and purger at their `Store`. All lie on the path of a send or of a recovery, so none was touched on the day of a release.

## A send and a failover, traced by a newcomer

A model that had not seen the code followed both from ARCHITECTURE.md and docs/internals, in about five minutes. That says
little of a person's hour. It read from `Gateway.send` to the log's writer and back to `release`, and from the transport's detector to `Host.serve`.
It did not follow the Go client, the windows of followers, or the store below `Disk.Begin`. Every file and name that the pages cite exists.

| Found | Mended |
| --- | --- |
| Two pages said that a closed port deposes a leader at once. The transport knows in milliseconds, but a follower asks only at its next tick. | They say 100 ms. |
| No page led from HTTP to the host. The reading list began at the lane, and had `session.go`, where no send passes, and not `appender.go`. | It begins at the gateway, and leads to each page's table. |
| The failover ended at `lead.go`, with no way from there to the fence. It left out the fence's commit, and the poll for deaths. | Two more rows. |
| Nothing named `group.advance`, where Raft's work is handed out. | Named. |
