# An unmarshaler that kept its slice let a handler edit the host's copy of the state

`unmarshaler_shares_host_bytes`. The journal compares the state before a turn with the state after. With both in one buffer it saw no change, and an
acknowledged turn was not saved. A refused turn's change stayed in memory, and the next turn saved it.

**Cause.** `encoding/json` gives an unmarshaler a slice of its input, and the input was the host's own.

**Fix.** `internal/schema` copies the input of any type that has code of its own in it. State, items, mail, timers, results, clients' bodies and the round trip of `Encode` all pass there.

**Tests.** `TestBugUnmarshalerSharesHostBytes`, and `TestGeneratedValuesComeBack`, which wipes the input after each decode.

**Cost.** One copy for each decode of such a type. Not measured. Plain types pay nothing.

**What is left.** The copy is of the whole value. A type that keeps its slice, against the rule of `encoding/json`, and then appends to it can still overwrite a neighbouring field that does the same. The handler sees that in its own state.
