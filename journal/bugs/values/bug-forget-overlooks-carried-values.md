# `schema forget` did not count the values that carry a schema's field

`forget_overlooks_carried_values`

**Who found it.** A review, from the journal.

**How it showed.** By reading: after a rollback, all values with a carried field have the earlier release's joint schema. The later schema could then be retired, a release that retypes the field was admitted, and those actors waited.

**The cause.** The census looked only for the schema's own id, and joint schemas are in no record.

**The fix.** It also looks for any stored schema that marks a field which no other recorded schema marks.

**Test.** `TestASchemaIsNotForgottenWhileItsFieldIsCarried`.

**Cost.** None.
