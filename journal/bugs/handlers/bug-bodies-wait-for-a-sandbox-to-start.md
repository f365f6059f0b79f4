# Sound bodies waited for a sandbox to start

**Who found it.** One of our testers, in an attack on [the limit on readers of bodies](../values/bug-vast-number-inside-a-text.md).

**How it showed.** A program's `Setup` took some 20 s. So did small sends, beside a batch of sound bodies, or for good once one body had made another type's unmarshaler loop.

**The cause.** A body that got no place waited for the sandbox alone, and for a new one if the last had never got ready.

**The fix.** After two seconds of a sandbox's start, a body tries for a place again, and each handler may read one body at a time without any. If the last sandbox never got ready, bodies are read in the node.

**Test.** `TestBugBodiesWaitForASandboxToStart`.

**Cost.** While a sandbox starts slowly, one read may hang for each handler, beside those with places, which [can end a node with two processors](bug-hanging-unmarshaler-ends-a-node.md).
The handler whose read hangs still waits for the sandbox, as does a body with vast numbers.
