# Viewers became admins when an enum was sorted

**Who found it.** An independent tester, as `old_host_erases_an_enums_first_name`.

**How it showed.** Release 2 added a role whose 0 was "viewer", and old hosts dropped that as a zero. Release 3 sorted the names, and those users were admins.

**The cause.** A value that lacks a field has Go's zero there, whatever that means. So has one that slept through release 2.

**The fix.** [The gate's record](bug-retyped-word-passes-every-check.md) keeps what each enum writes for 0. A release that changes it is refused while a recorded schema lacks the field. To have old hosts wait for a named zero would have stopped every actor in such a deploy, and done nothing for those that slept.

**Test.** `TestVerdictsOnTypesWithMethods`.

**Cost.** A node calls each enum's methods on its zero as it starts.

**What is left.** The gate knows only the types of releases that have run at cluster version 12, or that a file of schemas was updated with.
