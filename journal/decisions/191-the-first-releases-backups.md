# 191. The first release's backups

**The problem.** What `d9d029f` stored did not open at all, and `restore` said of its backups to "use a newer" command. No test had ever run an older binary.

Its folders are in format 1, which is older than our own write-ahead log. To read them would take a second way to open a store, and a second applier for the entries in
their logs. A backup has only rows. So a node that finds such a folder exits and names the way through a backup, and `restore` rewrites each row as it reads it:

| Rows | Then | Now |
| --- | --- | --- |
| History | One kind, ordered by era | The newest partition, so that none expires early |
| Outbox, and the sender's count | No topic | A topic made from the receiver's type alone, so that the two agree without a look at each other |
| Parked | Named by XXH64 | Named by SHA-256. Heads lose their filter of names, which would deny the new ones |
| Ids | Expired, unless the message asked otherwise | Kept, as for every later release |

**Fingerprints** were the hard part. A receipt had the XXH64 of its message, and now has a SHA-256, which cannot be made from that.

| Option | Result |
| --- | --- |
| Leave them | A true repeat gets 409, and its sender may try a new id. |
| Take any body for a repeat | A guess: another event under the same id would be dropped in silence. |
| Compute them from the history | Needs a join across files, and fails for ids that have outlived their history. |
| **Keep the old hash in a field of its own** | While the history has the turn, its body is compared too, since XXH64 can be forged. |

The new `keelhaul backup` fails against that release's nodes, after a minute, and writes no manifest. So the advice names the old command.

**Going back.** A backup of version 11 has format 3, which older commands refuse, since they would drop its record of schemas. A backup that the new command takes
of older nodes keeps format 2. An old command may still back up new nodes: that loses the record but no data, and a schedule that stops seemed the greater harm.
