# After a rollback, schema check no longer named what would stop the next one

`schema_check_misses_a_rollback_stopper`

**Who found it.** An independent tester.

**How it showed.** A release with a new field was rolled back. The mended one kept the field, and its check said only "safe".

**The cause.** The check took the schema that was recorded last for that of the running build. A rollback records nothing.

**The fix.** `/v1/schemas` says which schemas its node writes, as `running`, and `--url` compares with those. A file cannot know, so a new schema is compared with all that it has.

**Test.** `TestSchemaCheckSaysWhatWouldStopARollback`.

**Cost.** With a file, the list also has what would stop a return to much older builds, until their schemas are retired.
