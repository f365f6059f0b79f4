# A call's answer goes straight to its sequel

`bench/mail/run.sh` timed timers and calls beside a client's sends, on three nodes that shared four busy cores. A send cost 40 µs, a timer 57, and a call with its send and its sequel 230. So calls were the worst gap.

A call took three commits: its turn, the answer as an aside, and the sequel, which a scan of the timers had first to find. Its row was read six times.

| Change, in one run each | µs a call |
| --- | --- |
| None | 230 |
| A turn is given the row that its screening read, and does not read it twice more | 231 |
| The answer's job takes the sequel's turn itself | 139 |

We had guessed from the profile that the reads were the cost. They were not: the first read pays for the cache misses, and the others are cheap. That change stays, since it is no more code.

The answer must not be lost if the sequel fails, or a broken handler would have the service asked for ever. So it is then saved as before, and the sequel fires as a timer.
A sequel that kills its process does lose it, and the service sees the key again, as it would after any kill at that moment.

On 32 quiet cores, together with [the change to late batches](261-lanes-on-a-starved-node.md), calls went from 42, 49 and 46 thousand a second to 85, 73 and 87, and from 475-510 µs to 268-285.
