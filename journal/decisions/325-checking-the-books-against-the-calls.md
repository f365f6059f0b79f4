# 325. The services' keys are checked against the cluster's

## The problem

A trial followed the documented steps after a restore. Booking A's card is declined, which frees a voyage's only slot, and B then pays for it. After the restore A's call is held, so the slot stays taken, and B is cancelled before it makes any call.
The provider kept B's deposit, and `doctor` said that nothing was wrong. The steps compared our calls with the books, and never the books with our calls.

Only the service has the missing fact, so the operator must bring it.

## The decision

`keelhaul calls check FILE...` takes the keys that each service has had, and lists those of no call in the cluster. `calls release` runs the same check on `--keys`, and without them needs `--yes`.

The cluster already knows each key for good: from the call's timer, then from its name's row, or from the count of equal unnamed calls, which gives all their keys. So nothing new is stored, and keys from before the backup raise no alarm.
`GET /v1/calls/keys` pages through those rows, and the command strikes them off the operator's list.

On the trial's script the command lists B's key and exits 1. A file of a million keys, all unknown, took 3.3 s and 250 MB against that small cluster (one run, on a busy machine).

## Options

| Option | Why not |
| --- | --- |
| Compare with the pending calls only | Every call that ended before the backup, or in a shard that lost nothing, would be listed. |
| Look in the history | It has a row for every turn, and forgets after the retention. Only a lineage from before scopes needs it, for its unnamed calls. |
| Send the operator's keys to the shards | A key does not say its actor, so each shard would be sent all of them: 16 MB for a million. |
| An index from key to actor | One more row for every call, for a command that is run after a disaster. |
| Take every UUID in the file, in any column | Exports have other UUIDs, and a damaged key would be passed over in silence. A line must be one key. Only a first line without a digit is taken for a heading, and the command says so. |

A wrong first choice: an empty file counted as "no keys". That is also what a failed export leaves, and `--keys FILE --yes` then released. It is now refused, unless it has a heading.

## Cost, and what is left

The check reads every timer and every count of mail in the cluster, one shard after another, unless all keys are found sooner. That was not measured on a large cluster.
A later step of a workflow is unknown until the steps before it have been answered, so run the check again after the release. The cluster does not remember its result.
