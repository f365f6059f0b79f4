# A dry run ended at half an emoji

`dry_run_stops_at_half_an_emoji`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `import --dry-run` ended with a marshaler's error, named no line, and checked nothing below. It was never released.

**The cause.** The import had begun to leave such escapes to the node, but the dry run's encoder refused them.

**The fix.** It prints the body's own bytes.

**Test.** `TestBulkCommandsNameWhatFailsAndGoOn`.

**Cost.** None.
