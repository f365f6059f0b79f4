# After two handlers had hung, sound bodies waited for the sandbox again and again

`two_hung_handlers_stall_sound_bodies`.

**Who found it.** One of our testers.

**How it showed.** With a `Setup` of 17 s, each send after a pause of 10 s waited for all of it. It came with the limit on spare places for reading bodies, and no release has it.

**The cause.** Hung reads had the places and the only spare, and an idle sandbox ends after 10 s.

**The fix.** The sandbox is kept running while the places are jammed.

**Test.** `TestBugTwoHungHandlersStallSoundBodies`.

**Cost.** One more process on such a node. The first sound body can still wait for one start, which was 12 s in the script.
