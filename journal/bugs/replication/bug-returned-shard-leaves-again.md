# A shard that was given back left again 3 s later

`returned_shard_leaves_again`

**How it showed.** `TestSteadyConditionsComeToRest` draws 100 new cases in each run. Given more, it failed at the 1,485th, and once in another 12,000. So roughly one run of the tests in a hundred
would have failed. In one case a shard changed its host seven times in 43 minutes, under a load that never changed. No answer was wrong.

**Cause.** A shard goes back if its first replica would not stand out with it. That is judged before the moves of other shards, in the same sample or the next, have shifted the means,
and before the shard counts as that node's busiest. A moment later the same load stood out.

**Fix.** The balancer remembers the usual load that a shard was given back to. The shard does not leave for load again until that has changed by the narrow margin, either way, or six hours have passed.
It still leaves a node that is slower than another, and that node's other shards may leave as before.

**Tests.** A transcript had both cases, until [the balancer was replaced](../../decisions/382-hosting-by-capacity.md). The property test is unchanged, and has passed 30,000 cases. A search of clusters of three to six nodes,
with more light loads, found a third move in 37 of 73,155 cases before the fix, and in none of 75,256 after it. That is no proof that there is none.

**Cost.** A node that begins to stand in for others, or that stands out only because nodes other than the shard's replicas grow idle, keeps such a shard for up to six hours. No other transcript changed. A new leader of the directory forgets all this.

**Attacked.** The fix broke P49. A node that had been slow got all its shards back, its fellows grew idle, and it shed nothing in the hour that was played, with 3,000 turns a second against their none.
The balancer now also forgets a homecoming when the mean usual load of the shard's replicas falls by the narrow margin. No move shifts that mean, unless it causes or ends an overload. The case is the last in returned.txt.
The property test passed 22,000 more cases. A slower node was never held back: that rule comes first. The cost above remains. Forgetting on overload too was not tried, since a return that itself overloads the node could then cause a third move.

**Attacked again,** by someone who did not write that rule. The property test passed another 16,000 cases. By reading, the rule only forgets a homecoming sooner, so at worst a shard moves as it did before the first fix. Nothing new was found.

That cost broke P49, and [has since been removed](../clients/bug-returned-shard-stays.md).
