# One request for /openapi.json could take all memory

`openapi_of_linked_types`.

**Who found it.** One of our testers.

**How it showed.** With 18 types that refer to each other, a node passed 2 GiB and gave no answer. [Our fix](bug-openapi-misdescribes-fields.md) caused it, and no release has it.

**The cause.** A recursive type was unrolled along every path without a repeat.

**The fix.** It is "any" as a whole again, and the walk ends at the first repeat.

**Test.** `TestBugOpenAPIOfLinkedTypes`.

**Cost.** None.
