# A renamed schema stops a guarded sink

`renamed_schema_stops_a_guarded_sink`.

**Who found it.** An independent tester, in the fix of [an ended parent's cascade](../connector/bug-ended-parent-takes-a-live-childs-row.md).

**How it showed.** After `ALTER SCHEMA next RENAME TO live`, the first cascade failed with `relation "next._refused" does not exist`, and the part wrote nothing more.

**The cause.** The trigger's function had the schema's name in its text.

**The fix.** The function looks up its table's schema each time.

**Test.** `TestGuardFollowsARenamedSchema`.

**Cost.** Two statements are planned for each row that a cascade reaches.
