# One file of cases of doubt, for three clients

## The problem

Three clients each keep an actor's order through doubt, and each had tests of its own. Three bugs broke one rule by three paths: a caller heard "unknown", and its message left the line.

## The choice

**The rule.** Once a caller has heard "unknown", its message keeps its place until the cluster has judged the message, or it is forgotten. Each client lists the codes that are such a verdict. A 401, a 403 or a code that it does not know is none.
That alone would make lines that never open. So the host first learnt to bar the copies of a body that does not fit.

**The test.** `test/clients/testdata/doubt.txt` has the written cases, and the test adds every case of two sends after a doubt, on five kinds of network. One player in Go runs them on a real node, behind a proxy that holds, loses or rejects sends. Each language has only a small program that makes the calls.
After every case the network heals, the lost copies arrive, and every message is repeated. The history must then have just the messages that heard "ok" or "unknown", in the order of those calls.

| Option, not built | Why not |
| --- | --- |
| Scripted answers, and a player in each language | Three players, and no host: two of the bugs were the host's |
| An exact transcript for each case | Go retries after its caller has left, and the others only at the next call. Both keep the promise |
| Treat a kept message as one in doubt, whatever the code | A misspelt name whose caller timed out would block its actor, though no copy of it is anywhere |
| One list in place of `doubt` and `kept`, in Python and TypeScript | The fault was in one condition, which the cases now cover |
