# The import took a renamed field for one that the message lacks

`import_strips_a_renamed_field`. Fixed.

**Who found it.** An independent tester.

**How it showed.** After a deploy had renamed the field that was also `--id-field`, it was applied as empty.

**The cause.** `/openapi.json` had only the present form.

**The fix.** It now has the earlier forms too, and the import leaves in what any of them takes. CSV fills only the present form, so such a column is refused with the flag that it needs.

**Test.** `TestImportKnowsAMessagesEarlierForms`.

**Cost.** Nodes of 79a1140c do not tell their earlier forms, so the fix needs upgraded nodes.
