# What the seal of version 13 covers

## The problem

A release promises that all it stored opens in every later one. The golden files were four: a node's folder, the log's entries, the protocol buffers' fields, and the transport's frames.
We went through what version 13 keeps or sends, and asked which file would notice a change to it.

| Kept or sent | Noticed before | Now |
| --- | --- | --- |
| A folder, entries, frames | Yes | The same |
| Gathered sends, the count of deaths | Yes: they are protocol buffers, so in the schema | The same |
| A backup | Only through `test/released`, which cannot name a commit that does not exist yet | `region-v13.zip` |
| The archive's records, bases and segments; a standby's folder | No | `region-v13.zip` |
| Cursors of the feed, an index and a list | No | `region-v13.zip` |
| The members of records, of a backup's manifest and of a worker's | No | `members-v13.txt` |
| A worker's values, and the digests of its messages | No: a pinned Go value does not show which Go type a JSON Schema becomes | `workers-v13.txt` |
| The connector's bookmarks, ledger, decisions and list of hung transactions | Most members of the ledger | Texts with every member, beside their code |

## The options

| Option | Verdict |
| --- | --- |
| Rely on `test/released` | It runs the real old programs, so it stays the stronger test. But its story has no archive, standby, cursor or worker, and somebody must first add the commit. |
| Compare the archive's bytes with today's | They hold random ids, and compressed pages whose bytes a library may change. |
| **Keep what a cluster left, and put it to each use** | Chosen: 95 kB, and under a second. The backup and the archive are restored, the standby is promoted, the cursors are resumed, and today's code adds to the old archive, which the old standby must follow. |

One story cannot fill every optional member: it has no split, and no seal. So the members' names and kinds are listed by reflection too.

To see that the files bite, we sealed them and made four changes at once: two members of a record renamed, one of a manifest, and the cursor's first byte. The list of members failed, and so did four of the five uses.
The fifth passed, in which the primary goes on archiving: it found no generations in the record, began new ones, and all was whole again. That use now demands the old generations, and fails too.
A change to which of a worker's fields are stored behind a pointer fails the file of its values.

## What no golden file has

- What the archive's recorder and the standby's coordinator send to their nodes, which is JSON of private types. Only a rolling upgrade from the real program can try that.
- The frames between a node and its workers. They have a number of their own, and the cases in `clients/testdata` change with the code.
- A folder with a split under way, an erasure, a redo or a hold. Their rows' fields are in the schema, and their keys are not in any file.
- `export`'s place, and the tables of a PostgreSQL sink.
