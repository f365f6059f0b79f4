# A changed form of another package's type was misread

**Who found it.** A test: [the generator of pairs](../../decisions/pairs-of-releases.md), once it had handwritten forms and a second package.

**How it showed.** A release reordered, inserted or retyped the unexported fields of a type in another of the program's packages, and its form with them. Stored values were read as others, without an error.
So were two values of a library's type, such as `net.IP`, that changed places. And an unexported nil was read as zero, in any package, once its field had lost its pointer.
An integer was read as the float with its bits, and `true` as a list of one zero.

**The cause.** None of these had a digest, or one of its own. A state is held to every digest that follows its form, so more of them would stop programs that work today.

**The fix.** From cluster version 8 the stamp of a binary state has a second set of digests, which covers them (`binary_program.go`). A library's value is digested by its text.
They bind only a reader whose fields have other names, kinds or order. A derived field is excused as before, and a renamed one is [judged by its values](bug-old-host-erases-field-of-another-package.md).
The build's list of modules tells the program's packages from libraries, whose unexported fields are still free to change.

**Tests.** `TestBugChangedFormOfAnotherPackageIsMisread`. `TestChangedLayoutStopsNoSoundState` has what must still be read.

**Cost.** A binary state is digested twice at each save, and stores 9 more bytes for each field. A read costs more only after such a change.
To encode a gob of 3 structs took 159 µs (149 to 166) against 87 (85 to 87), and one of 1,000 took 11.4 ms (10.2 to 12.1) against 7.6 (7.0 to 7.7): three runs each, one after the other, on a busy machine. With hidden fields expect three times as long.
A release that changes any field now needs a `Migrate` if it gives one of these another value, as it always did in the state's own package.

**What is left.** [A form that changes while no field does](bug-marshaler-changes-a-meaning-unseen.md), in another package. [Some fields that are renamed](bug-renamed-field-escapes-its-digests.md) in the same release. The program's own types with a method `Equal`, a library's without a text, and what lies beside a lock are checked only for a field that goes.
