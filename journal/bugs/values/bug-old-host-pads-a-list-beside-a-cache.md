# An old host pads a list beside a cache

`old_host_pads_a_list_beside_a_cache`. It is open, as part of `marshaler_changes_a_meaning_unseen`. Earlier releases have it too.

**Who found it.** One of our testers.

**How it shows.** A struct's JSON methods write one of its lists, and it has a second field, such as an index. Within the elements, one release has `[]int` and another `[3]int`. That one takes a turn, and `[7]` is `[7,0,0]` for good.

**The cause.** [The rule for arrays](bug-old-host-pads-a-list-and-prunes-a-map.md) follows the JSON, and looks through such a struct only if it has one field (`shape.bare`).

**The attempt.** We had it look through to the first of several fields. The test then passed, as did the package's others. But nothing says that the first is the one that is written, and all rules would go by that guess. It was not kept.

**Test.** `TestBugOldHostPadsAListBesideACache`, which is expected to fail.
