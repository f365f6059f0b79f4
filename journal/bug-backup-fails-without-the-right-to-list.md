# Backup fails without the right to list

`backup_fails_without_the_right_to_list`. Open; no fix has been tried. [Its script](../test/bugs/real/backup_fails_without_the_right_to_list/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: with a role that may only get and put objects, a backup fails before it writes anything, and the error points at a right that the role has.

Needs: a least-privilege policy. Amazon then answers 403 for a missing object. Shown on a mock that does so, not on Amazon.

Promise: docs/backup.md offers "the machine's role", and lists no rights.

Trigger: `keelhaul backup s3://...` to an empty place.

Seen: 2 runs of 2, one by hand: "cannot read manifest.json", and the store's "access denied". Control (404): the backup is written.

Cause (from the mock's log): the command first looks for a manifest, and takes only NoSuchKey for its absence.

Kind: S3 support was tried only on a store that allows everything.

Right result: the backup works, relying on its conditional write; or the error and the document name `s3:ListBucket`.

Fix to try: name the right in both. Two relatives, seen by hand: no header for server-side encryption can be set, and a path in `$AWS_ENDPOINT_URL` is dropped in silence.
