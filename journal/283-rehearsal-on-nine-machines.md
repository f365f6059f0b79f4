# A rehearsal on nine machines

## The question, written beforehand

On one machine of 32 cores, nine nodes share one disk and loopback, each has three cores, and a zone is frozen and not cut off ([247](247-the-new-engine-measured.md)). That leaves three things which it cannot show:

1. What rate do nodes of 8 cores hold, each with a disk and a network of its own, on a store of tens of millions, and where does their CPU go?
2. What does a zone cost that is cut off for 90 s at that rate, and its return?
3. Is all that was acknowledged still there after a real loss of power, of one machine and of all?

The smallest cluster that answers them has nine nodes of 8 cores, since with three each zone is one node and no shard has a choice of survivors. Two more machines make the load.
