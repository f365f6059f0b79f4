# A deploy that moved a message's id made dead letters of sound records

`rolling_id_change_buries_sound_records`.

**Who found it.** An independent tester.

**How it showed.** 36 of 120 records were buried as invalid while three nodes were upgraded.

**The cause.** The guard asked one node for its declaration, where another had judged the record. It also buried if it got no answer.

**The fix.** A node's rejection for the declared id or key ends the run, since the record had passed the same check in the connector. It is known by its text, which older nodes give too, and a test ties the two together. Nothing is buried unless the guard gets an answer.

**Test.** `TestRejectionByAnotherDeclarationIsNoFaultOfTheRecord`, and the tester's script on real processes.

**Cost.** The source stops at the first upgraded node.
