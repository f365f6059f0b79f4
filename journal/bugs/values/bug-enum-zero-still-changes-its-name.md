# An omitted enum's zero still changed its name

**Who found it.** One of our testers, in an attack on [the earlier fix](bug-renumbered-enum-changes-an-omitted-zero.md).

**How it showed.** The payer `sender` was an enum's zero. It lay in an omitted struct, and a release renumbered the enum, or it was omitted itself and became a string. The broker was billed, or nobody.

**The cause.** The stamp had the name only of a number that was omitted by its own tag, and only a reader with such a number compared it.

**The fix.** The stamp names each enum within any omitted zero: a number, a text, or a struct that hides one, also in an array, and also if the name is empty.
A reader of any kind compares that with the JSON of its own zero, unless that is null. An omitted plain `""` waits for an enum whose zero has a name.

**Test.** `TestBugEnumZeroStillChangesItsName`.

**Cost.** More stamps have names. A release that makes an omitted string an enum with a named zero, even `unknown`, must declare a conversion. That holds for values of version 7 too, which were read before.

**What is left** is as before: a name with a digit, and a value without that part of the stamp.
