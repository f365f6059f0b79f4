# A shifted reader moved an address without a text

`shifted_reader_moves_an_address`. It broke P68 and P128. Version 9 has it too.

**Who found it.** One of our testers, who attacked [a fix for such addresses](bug-address-without-a-text-stops-its-actor.md).

**How it showed.** A binary state had a nil `net.IP`, and then one of three bytes. A release inserted a byte before them, with no `Migrate`. The two changed places, with no error.

**The cause.** That fix gave every nil or invalid address of such a field the same digest, wherever it lay.

**The fix.** It is undone, since it had traded a refusal for a misreading.

**Test.** `TestBugShiftedReaderMovesAnAddress`.

**Cost.** That refusal is back.
