# The full size without the ring

## The questions, written beforehand

After [the collapse under overload](365-a-collapse-under-overload.md) the ring was undone, and the client's chains stopped overlapping after a refusal. That code has run on 36 machines only for a minute, on an empty store.
Neither the collapse nor the waits of 54 s ever showed on one machine of 32 cores, nor on nine machines. So 36 nodes and 12 loads, by the method of [364](364-where-the-time-goes-at-full-size.md), are the fewest that can say:

1. On a deep store with a zone down, does the cluster again serve what 1f78b599 did?
2. Are the long waits at half of the target gone? If not, where do those sends wait?
3. Where does the time go now, before the lanes, the replication loop and the store are rewritten?
