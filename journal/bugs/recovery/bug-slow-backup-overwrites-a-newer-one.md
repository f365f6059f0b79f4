# A slow backup replaced a newer one in the same place

`slow_backup_overwrites_a_newer_one`

**Who found it.** One of our testers.

**How it showed.** A backup was still copying when a second was sent to its place, as a scheduler's retry would. The second finished, and then the first. Both said "Wrote", and the place had the older one,
without ten payments that were acknowledged before the second began.

**The cause.** The command looked for a manifest only as it started, and at its end wrote its own over whatever was there.

**The fix.** The manifest is written only if there is none: by a hard link in a folder, and by `If-None-Match: *` in S3. The backup that comes second fails, and says so.
A backup's id, which names the folder of its parts, now ends in a random part, so that two backups of one epoch do not write each other's files either.

**Test.** `TestBugSlowBackupOverwritesANewerOne`, `TestCreateNeverReplacesAFile`.

**Cost.** One more request to S3. An id is 13 characters longer. The parts of the backup that failed stay until somebody deletes them.

**What is left.** A store that ignores or refuses conditional writes is only looked at just before the write, so two backups that end within one round trip could both succeed there. An earlier release's command still replaces what it finds.
