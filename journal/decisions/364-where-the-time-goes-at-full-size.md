# Where the time goes at full size

## The questions, written beforehand

The one run on 36 machines ([296](296-the-full-size.md)) used `InOrderNew`, and kept nine samples of the counters. One machine of 32 cores bears a tenth of the load, has one disk for nine nodes, and has no slow machine. So it cannot say:

1. With the default order, at half of the target and at all of it, how long does an event take, beside what the bare machines need?
2. In each phase, what do the machines compute, send, write and wait for? Which are last, and why?
3. After the changes to failover and return, which of these have moved?

The target names 36 nodes of 8 cores, so no smaller cluster answers them. Twelve more make the load, two more than last time, since some are robbed of their time.
Each borrowing is one timetable of about 20 minutes: store 400 million shipments, and then lose a zone for 90 s at each rate.
