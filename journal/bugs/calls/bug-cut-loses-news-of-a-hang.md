# A node that was out of reach when a call overran never told of it

`cut_loses_news_of_a_hang`

**How it showed.** In an attack on [the warning of slow deaths](bug-slow-deaths-warn-nobody.md). Two hosts of five began a call that kills after 100 s, and were cut off for 20 s before it overran.
After the heal their peers still trusted the handler, and further messages killed two more nodes. So it was when the two hosts' traffic was frozen.

**Cause.** The news was sent once, and a failure to send it was ignored.

**Fix.** While it has calls that hang, a node tells of them again every 10 s for as long as some peer misses the news. The timer for that is not put off by others' reports.

**Test.** `TestBugCutLosesNewsOfAHang` has four deaths without the fix, and two with it.

**Cost.** Beside a dead peer, a node with such a call sends its peers about 1 KB at most every 10 s, for 3 minutes. Each report counts for 3 minutes, so if the node then dies, the call can stay a suspect for 6 in all.

**What is left.** A node can tell nobody while it is out of reach, nor for up to 10 s after that. That is [an open bug](../handlers/bug-untold-death-repeats.md).
