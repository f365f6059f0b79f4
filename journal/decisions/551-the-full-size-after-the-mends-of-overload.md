# The full size after the mends of overload

## The questions, written beforehand

[The last run](550-the-full-size-without-the-ring.md) had waits of 25 s at half of the target, and of 90 s at all of it. Since then a late answer no longer starves a client's busy actors, a host no longer refuses on a forecast,
reads of memory pass the line, catch-up is faster, and the balancer heeds stolen time. Each gained on one machine, with stolen time imitated.
But twice before, a change that gained on 32 cores lost on 36 machines, and nine machines did not show it ([365](365-a-collapse-under-overload.md)). So the same 36 nodes and 12 loads are to say:

1. Are the long waits gone, at the loss and at the return?
2. Does the faster catch-up, or a longer round, cost the survivors' p99?
3. Where does the time go now?
