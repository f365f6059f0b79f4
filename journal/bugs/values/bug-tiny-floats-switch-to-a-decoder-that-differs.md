# Many tiny floats switched to a decoder that differs

`tiny_floats_switch_to_a_decoder_that_differs`

**Who found it.** One of our testers, in an attack on that fix.

**How it showed.** Once 1,100 weights in a state had decayed to 1e-40, its actor failed, if it also had a tag option that `encoding/json` ignores, or a `json.Number`.

**The cause.** The [fix for slow floats](../clients/bug-batch-of-floats-stops-the-node.md) decodes with `encoding/json/v2`. Even with the first version's options, that reads some tags and types differently.

**The fix.** That way is taken only for types with no code of their own, plain tags, and strings for keys. Any other is read by `encoding/json`, or gets 400 if it is a client's body.

**Test.** `TestBugSlowNumbersChangeNoOtherField`.

**Cost.** Stored values of such types are read at strconv's pace again.
