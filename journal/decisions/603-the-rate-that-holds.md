# The rate that holds at the full size

## The questions, written beforehand

[The last run](551-the-full-size-after-the-mends-of-overload.md) served only 648,000 a second after the zone's return, because merges fell behind. That has been found and mended on one node.
The client no longer starves a host that stalls, and a returning node no longer runs into its log's brake. We have never tried 36 machines below 500,000 a second, or between that and the million.

1. Is the million now served through the loss and the return, with no debt of merges?
2. What is the highest rate that is served throughout, and is there any with a p99 of 25 ms?

One machine cannot offer these rates. Nine did not show [a collapse that 36 did](365-a-collapse-under-overload.md), and the target is stated for 36. So we use the same 36 nodes and 12 loads, once, at 200,000, 750,000 and 1,000,000.
