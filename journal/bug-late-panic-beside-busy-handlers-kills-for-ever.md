# A late panic beside busy handlers is never contained

`late_panic_beside_busy_handlers_kills_for_ever`. **Open.** It breaks P72 and P85, and loses nothing. `379c13b` contained it, so it is a cost of sandboxes that only rehearse.

**Who found it.** One of our testers.

**How it shows.** A handler leaves a `time.AfterFunc` that panics after 1.5 s, and one sound handler is busy too. The three nodes died 39 times in 70 s. Without the sound load they died four times.

**The cause,** by reading. Both handlers are suspects, and share a sandbox. The culprit passes its rehearsal, and runs in the node. The sandbox's crash proves nothing against either, so they are to be rehearsed apart.
But that is kept only in memory, and the node dies of its own copy of the timer a second later.

**The fix left to try.** Have a node begin with its suspects apart after two deaths that no call explains, or save the division with the deaths. None has been tried.

**Test.** `test/bugs/real/late_panic_beside_busy_handlers_kills_for_ever/run.py`, expected to fail.
