# A way round a cut was found only by chance

`go_between_is_found_by_chance`.

**Who found it.** One of our testers.

**How it showed.** Two zones of twelve nodes lost their link, and both reached a third of one node. Every shard worked, but mail between the two waited for up to 72 s.

**The cause.** Each probe tried one go-between at random, and a miss cost a second. Nothing was learnt from misses or from other detours. And a detour was forgotten whenever a request on it failed, for whatever reason.

**The fix.** Go-betweens are tried in rounds, none twice: first those that other detours use, then those in a third zone. The first round tries one, and later ones eight. A detour ends only if a ping through it fails, or one by the direct way passes.

**Test.** `TestBugGoBetweenIsFoundByChance`. On real processes the slowest letter took 1.1 s.

**Cost.** Until gossip gives up on a dead host, a node that looks for it sends up to eight pings a second where it sent four. It has at most 16 under way beyond one for each such host.

**What was left** has been fixed since: [a single go-between among hundreds](bug-lone-go-between-is-found-late.md) took more than 15 s to find.
