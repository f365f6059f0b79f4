# A binary state that used its buffer again overwrote the host's copy

`binary_state_shares_buffer`. The host kept the very slice that `MarshalBinary` returned. With a pooled buffer the next turn overwrote it, so the journal saw no
change and saved none, and one actor's turn changed another's state.

**Fix.** Whatever `MarshalBinary` returns is copied at once. The round trip is made from the copy, so a buffer that another goroutine has already taken fails the turn.

**Test.** `TestBugBinaryStateSharesBuffer`.

**Cost.** One copy of a binary state for each turn, beside a round trip that was already made. Not measured.
