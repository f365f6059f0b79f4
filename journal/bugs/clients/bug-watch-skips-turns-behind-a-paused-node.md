# A watch without a position began late, and skipped turns

`watch_skips_turns_behind_a_paused_node`.

**Who found it.** One of our testers.

**How it showed.** With one of three nodes paused, watches in all three clients left out the turns of their first 4 s, and `keelhaul watch` those of 19 s.

**The cause.** "Now" was fixed by the first node to answer, however many attempts had failed before.

**The fix.** A client asks up to five nodes at once where the actor is, and watches from there. If none answers that attempt, the watch ends with an error that
says to read first. Attempts that fail at once are repeated for 250 ms. The command asks all its addresses at once whether they are up.

We did not go back in the history by the turns' times. That would rest on clocks that may differ.

**Test.** `TestAllClientsAreToldTheTruth`, "as a watch begins", in all three languages.

**Cost.** Up to five short requests more for each such watch. And one that begins while no node can answer, or by a load balancer that picks a paused node, now fails
where it used to wait. A watch from a position is as it was.

**What is left.** The start is still the moment at which a node answers: a round trip after the call as a rule, and one attempt at most. No client can know an earlier one. To be exact, read and watch from there.
