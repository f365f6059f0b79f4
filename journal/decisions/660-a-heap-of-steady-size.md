# A heap of steady size

## The questions, written beforehand

On 36 machines the long waits came in spells in which one host's heap grew by over a gigabyte ([575](575-the-long-waits-at-a-host-that-stalls.md), [603](603-the-rate-that-holds.md)). That was only a correlation.

1. On fresh machines, at the target's rate for each node, does a heap of steady size end those stalls?
2. Where does the processors' time go at the target's shape: a deep store, and a zone down?

One machine cannot give nine nodes eight cores and a disk each, and its memory has been used before. So two clusters of nine nodes and three loads run at the same time, one with the change and one without.
Then they swap builds, once their machines have given their memory back, so that neither build has the better machines.
