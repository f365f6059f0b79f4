# A typed read gave a binary state as zero

`typed_read_zeroes_binary_state`.

**Who found it.** One of our testers.

**How it showed.** `client.Read` gave 0 cents of 900, with no error, for a state with a binary form and an unexported field.

**The cause.** Readers get JSON. A member that the type cannot read passed for one that a later release had added. Other types that would lose a field are refused at start-up; binary states are not.

**The fix.** `schema.DecodeResponse` fails for a type that JSON cannot fill, and says which field or method is at fault. That covers `actortest.Read` too.

**Test.** `TestBugTypedReadZeroesBinaryState`.

**Cost.** A typed read also fails if the unexported field is only a cache. Tag that `json:"-"`.

**What is left.** Such a state without a `MarshalJSON` is still shown over HTTP without its unexported fields. To refuse it at start-up would stop programs that run soundly today, and never read it.
