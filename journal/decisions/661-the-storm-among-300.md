# The storm among 300 nodes

## The question, written beforehand

The brief names a failure that shows only at scale: a node that hosts 7,000 active actors dies, and they all wake at once elsewhere. [Our one try on this engine](596-the-first-target-on-this-engine.md) was void, since its victim hosted nothing.
How long do those actors wait, what do the others notice, and is any sound node taken for dead, also while the victim's replicas are rebuilt?

On 32 cores, 300 processes are saturated by 6,000 events a second, so one machine would only measure its own lack of cores. We use the layout of 596, which is the least with slack at 80,000 a second:
60 machines of five cores, four for the load and one that observes. Three victims die in turn, so that one that has shed its shards does not void the run.
