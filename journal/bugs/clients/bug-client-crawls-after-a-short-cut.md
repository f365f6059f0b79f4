# After a short cut, a far client's backlog crawled

`client_crawls_after_a_short_cut`.

**Who found it.** One of our testers.

**How it showed.** A TypeScript client 200 ms away lost its link for 6 s, and then took 17 s to clear its backlog, where it had taken 1.8. No release had this bug.

**The cause.** [The fix for narrow links](bug-typescript-burst-jams-a-narrow-uplink.md) took every attempt without an answer for a sign of one, and shrank the window to 4.

**The fix.** On a narrow link some attempts are answered while others are cut off. So Python and TypeScript narrow only if the host has answered within the last second.

**Test.** "an attempt that is cut off narrows the window, unless the link is silent", and its twin in Python.

**Cost.** The attempts that a heal finds under way still halve the window once.
