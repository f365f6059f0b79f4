# An unmarshaler that kept its slice let a handler edit the host's copy of the state

`unmarshaler_shares_host_bytes`. The journal compares the state before a turn with the state after. With both in one buffer it saw no change, and an
acknowledged turn was not saved. A refused turn's change stayed in memory, and the next turn saved it.

**Cause.** `encoding/json` gives an unmarshaler a slice of its input, and the input was the host's own.

**Fix.** `internal/schema` copies the input of any type that has code of its own in it. State, items, mail, timers, results, clients' bodies and the round trip of `Encode` all pass there.

The copy is of the whole value, so a kept slice had its neighbours for spare capacity, and an append overwrote them. That capacity is now taken away after the decode (`clip.go`).

**Tests.** `TestBugUnmarshalerSharesHostBytes`, `TestAppendToAKeptSliceLeavesItsNeighboursAlone`, and `TestGeneratedValuesComeBack`, which wipes the input after each decode.

**Cost.** One copy and one walk for each decode of such a type. Not measured. Plain types pay nothing.

**What is left.** A slice that a type keeps behind a pointer or in a map of its own is not clipped. Keeping it is against the rule of `encoding/json`, and can harm only the handler's own copy.
