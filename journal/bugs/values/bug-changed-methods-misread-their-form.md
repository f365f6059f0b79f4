# A release with changed ByMethods methods read 0 for 900

**Who found it.** An independent tester, as `changed_methods_misread_their_form`.

**How it showed.** Methods changed under one form's name, or a new form listed an old one that its unmarshaler did not read. The release was admitted, and read other values.

**The cause.** The gate took a form's name on trust.

**What was tried.** Each release had its methods write two made-up values for each field, and later releases had to read the recorded bytes. That caught another unit and a member that was not read, but no change that spared those values.
It was undone, since [it harmed a sound program](bug-made-up-value-outgrows-memory.md).

Real values cannot be recorded: the record is committed to repositories, and no erasure reaches it. A digest of the fields beside each value would give away a cipher's short secrets, and a stored value has no room for one that earlier releases would pass over.

**Checks of real values at each read** were built next, and not kept. Under one form's name, methods that wrote a value the same way twice had to write the stored bytes again.
And a value of a listed form that was not zero when saved could not be read as zero.

| The later release | It is | The checks |
| --- | --- | --- |
| reads nothing of a listed form | wrong | refuse it |
| misses one member of a listed form, and reads another | wrong | read 0 for 900 |
| takes cents for dollars, both ways | wrong | read 90,000 for 900, since it writes 900 again |
| has a new key for a cipher without a nonce, and still reads the old | sound | refuse it |
| is unchanged and uses gob, whose type numbers differ between processes | sound | refuse it |
| has a new form without a field, which alone was set | sound | refuse it |

**Left to try.** Have the old and the new release each read a sample of what is stored, and compare. Or have the program give its own examples.

**It is open,** as `gate_misses_changed_methods`. `TestBugGateSeesEveryChangeOfMethods` is expected to fail.

**Since then** [its proof was checked](../../decisions/356-twelve-proofs-checked.md), and stands. It is a limit of the fault model.
