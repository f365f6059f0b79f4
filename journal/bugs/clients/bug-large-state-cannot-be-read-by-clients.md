# No client could read a state that was slow to show

`large_state_cannot_be_read_by_clients`.

**Who found it.** One of our testers.

**How it showed.** A state of 7.7 MB took 2 s to show. Plain HTTP read it, and the Go client, the command and Python never did, however long they were allowed.

**The cause.** Each attempt gave the node 1 to 1.5 s, and each began the work anew.

**The fix.** In all three clients, once two attempts at a read have used up their time and got 503, each gets one attempt's time more than the last, up to five in all. That is more than a view may take by default. Silence adds nothing, so a paused node is left as soon as before.

**Test.** `TestAllClientsAreToldTheTruth`, "of a state that is slow to show".

**Cost.** Such a state takes several attempts each time. A read that has waited through a long failover gives a node that then falls silent up to 7 s in Go, and 10 s in the others.
