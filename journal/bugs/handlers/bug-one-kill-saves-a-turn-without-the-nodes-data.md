# After one kill, a sandbox accepted what every node refuses

`one_kill_saves_a_turn_without_the_nodes_data`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A handler refuses consignees on a list, which only a node loads. One node was killed under load. The sends that had been running were made again, and two to four of them were released to a barred consignee, with 200.

**The cause.** They were suspects, so they ran in a sandbox, where the list was empty, and that run was saved.

**The fix and its cost.** Those of [`sandbox_refusal_is_final`](bug-sandbox-refusal-is-final.md): a sandbox only rehearses a call, and the node takes the turn.

**Test.** `TestBugSandboxDecidesAnOutcome`, the case "it accepts".
