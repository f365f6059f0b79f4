# A library's struct with a hidden field could not be stored in any way

**Who found it.** An independent tester, as `library_struct_stops_the_upgrade`. No release had it.

**How it showed.** A state had stripe-go's `Balance`. The first upgraded node exited, and again with the `ByMethods` that its error advised.

**The cause.** [A field tagged `json:"-"` needs a tag `store`](bug-field-hidden-from-json-is-lost.md), which nobody can add in a library.

**The fix.** `actor.NotStored[T]("Field")` stands for `store:"-"`, and the error spells the call out. The schema stays as it was, also within `ByMethods`. We did not exempt libraries: their hidden fields may be data too, and that would be lost in silence.

**Test.** `TestHiddenFieldOfALibrarysStructCanBeLetGo`.

**Cost.** Such a program still does not start unchanged. It needs one line for each such field.
