# After a restore, a call that came after polling was paid twice

`polling_before_a_call_pays_twice`

**Who found it.** One of our testers.

**How it showed.** A shipment looked every 200 ms whether it was cleared, and then called the bank. After a restore the same messages came with no wait between them. Ten requests had 20 keys.

**The cause.** Each timer's cause was a digest of the last, so the key depended on how often the shipment had looked.

**The fix.** Keys are made from [scopes](bug-timer-name-pays-twice.md), and an actor's timers, sequels and mail to itself stay in one.

**Test.** `TestBugPollingBeforeACallPaysTwice`, and the generated workflows.

**Cost.** That of scopes.

**What is left.** Clusters that were [founded before version 7](bug-timer-name-pays-twice.md#what-is-left), and polling by [mail that goes to and fro](bug-generated-key-pays-twice.md#what-is-left) in place of questions.
