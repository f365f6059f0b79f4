# /openapi.json described some fields wrongly

`openapi_misdescribes_fields`.

**Who found it.** One of our testers.

**How it showed.** A field tagged `,string` was called an integer, and a map with integer keys was left out, so a generated client could send neither. Embedded fields with a name of their own were wrong too.

**The cause.** The library that made the schemas does not follow `encoding/json` there.

**The fix.** We walk structs, maps and lists ourselves, and leave it the scalars.

**Test.** `TestBugOpenAPIMisdescribesFields`.

**Cost.** None.
