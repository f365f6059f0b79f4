# A nil was refused, since any of two fields might have had it

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md), with seed 103206.

**How it showed.** One release stores a struct by its tags. The other has unexported fields, which its JSON methods copy to a [second struct](bug-wire-struct-hides-a-retype.md), and one pointer fewer. It waited for a value whose nil was in the pointer that both have.

**The cause.** The reader's fields are not named like the writer's members, so each member was paired with each field.

**The fix.** Before it refuses, the reader asks its own type. If a pointer is nil without the writer's member, and is not with it, the member is that pointer's (`keepsUnset`).

**Test.** `TestBugRenamedFieldsAreRefused`, in `test/pairs`.

**Cost.** Where it would have refused, the reader gives the struct's unmarshaler two small objects for each such pointer: an empty one, and one with only that member.

**A second pair** (273977) removed one of two unexported fields and renamed the other. The struct then passed for a mere wrapper of that field, and the removed nil was paired with what lies within it.
A struct is no wrapper if the other release's has a field of that shape.
