# A number inside a text ended every node, and a checksum was refused as one

`vast_number_inside_a_text` and `checksum_like_a_vast_number`.

**Who found it.** Our testers, in attacks on [earlier fixes](bug-probes-repeat-a-slow-number.md).

**How it showed.** One batch of bodies with the price `"1e-9999999 EUR"` ended all three nodes. So did bodies with thousands of `big.Rat`s, or any on which an unmarshaler loops.
And a sound body with the reference `12e45678` got 400, if its unmarshaler verified that.

**The causes.**

1. The checks of a body write its message out, and guessed from the text which numbers were too large for that. No text shows whether it will be read as a number.
2. Nothing limited how many bodies were in the program's unmarshalers at once. Go cannot stop them, so a batch took every processor before the first had overrun.

**The fix.**

1. The checks look at the value that was read (`internal/schema/body_digits.go`). Each read is charged the digits of its `math/big` numbers, and of any decimal, which is known by holding an exponent that the body gave.
   Past the body's budget nothing more is read or written, and the client gets 400. So a type that refuses the copy with small numbers is now checked on the original, and the special case for short codes is gone.
2. Only half of a node's processors read clients' bodies for types with unmarshalers (`internal/quarantine/bodies.go`). A read that hangs keeps its place. A body that gets none within a second
   is first read in the sandbox, without its handler, where it can be killed. So is one with many vast exponents for a type with a `big.Int` in it, since one such read could fill the node's memory.

The second also covers a number that the first cannot see, such as one that is kept as text and worked out by its marshaler.

**Tests.** `TestBugVastNumberInsideAText`, `TestBugChecksumLikeAVastNumber` and `TestBugBodiesTakeEveryProcessor`. Three real nodes of two processors each outlived two batches of each of the three kinds of body.

**Cost.** A part of a body that has something like an exponent, or 400 bytes, is walked after each read. Bodies for types with unmarshalers are decoded on half of the processors. Neither was measured.
A read that hangs spins until its node is restarted. Once all places are held so, every body for such a type is read twice, first in the sandbox.

**What this does not do.** An unmarshaler that hangs still ends a node with one processor, or without a sandbox. One that allocates without end is a [handler that kills](../../decisions/102-handlers-that-kill.md), and is contained as those are.
