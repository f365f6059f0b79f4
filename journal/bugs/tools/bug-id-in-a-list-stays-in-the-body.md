# A list that held only the id stayed in the body

`id_in_a_list_stays_in_the_body`.

**Who found it.** An independent tester, who compared the command with that of 79a1140c.

**How it showed.** With `--id-field /d/0`, the line `{"k":"key","d":["a"]}` got 400. The earlier command took it.

**The cause.** The rule that takes out only the key and the id knew objects, and not lists.

**The fix.** A list goes too if it has nothing else. Webhooks share the rule.

**Test.** `TestOnlyTheKeyAndTheIDAreTakenOut`.

**Cost.** None.
