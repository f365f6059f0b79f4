# A marshaler's second struct hides a retyped field

**Who found it.** A test: the [generated pairs of releases](pairs-of-releases.md).

**How it showed.** A struct has unexported fields, and JSON methods that copy them to and from a second struct with the tags. After a retype, an omitted nil was read as zero (seeds 259 and 2802), text as raw JSON (2556), and a text under `,string` with its quotes (5234).

**The cause.** A stamp has the shape of the Go type, and reflection cannot find the second struct. So the members' names and options are known only as far as they can be told from the fields' names.

**The fix.** In part. Stamps now say which pointers are nil, which mended most such pairs, and all that showed a pointer to zero erased.

**Test.** `TestBugWireStructHidesARetype` in `test/pairs`, which is expected to fail.

**Cost.** None.

**What is left.** The cases above are open.
