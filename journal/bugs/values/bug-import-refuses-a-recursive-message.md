# Import could not tell the fields of a recursive message

`import_refuses_a_recursive_message`.

**Who found it.** An independent tester.

**How it showed.** A line of JSON got 400 for the key's field, and CSV failed at its header.

**The cause.** `/openapi.json` called the whole message "any JSON" if some type within it was recursive.

**The fix.** Each type that leads to a cycle is described where it first comes, and is "any" only where it comes again. So the document still does not grow with the number of paths.

**Test.** `TestBugOpenAPIOfLinkedTypes`.

**Cost.** Code that is generated from the document gets types where it had none.
