# A release with changed ByMethods methods read 0 for 900

**Who found it.** An independent tester, as `changed_methods_misread_their_form`.

**How it showed.** Methods changed under one form's name, or a new form listed an old one that its unmarshaler did not read. The release was admitted, and read other values.

**The cause.** The gate took a form's name on trust.

**The fix.** A release has its methods write two made-up values for each field, and the record keeps the bytes from cluster version 12. Under the same name a later release must read the same value.
Under a new name the unit may change, so it is refused only if it reads both alike and leaves a like field empty. We did not record real values: the record is committed to repositories, and no erasure reaches it.

A made-up value may be one that no handler would save. These rules keep that from refusing a sound release:

| A sound release may | So |
| --- | --- |
| check its input more strictly, or ask a service that is down | An error, a panic or 2 s without an answer proves nothing. |
| read an old field through a table that lacks the value | JSON with a wrong type in that member shows whether the unmarshaler looks at it. |
| renumber an enum within the type | The numbers are 2,000 and 3,000. |
| have destroyed its first key, or have another in CI | A cipher is refused at a restart only for another number, and files have none of its specimens. |

**Test.** `TestVerdictsOnWhatMethodsMakeOfEarlierBytes`, and the third releases of `test/pairs`.

**Cost.** The methods run at start-up, outside the quarantine. To drop a field and add a like one in a single release needs `actor.NotStored`, as a plain struct needs `actor.Dropped`. So does a rename through a table within a cipher.

**What is left.** `gate_misses_changed_methods`: a change that spares the made-up values, or is made in the deploy that upgrades to version 12. A digest of the fields beside each value would catch the first, but would give away a cipher's short secrets.
A stored value has no room for one that earlier releases would pass over.
