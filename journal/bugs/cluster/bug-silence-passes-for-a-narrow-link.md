# After a long silence, a large message waited long past the heal

`silence_passes_for_a_narrow_link`. A proxy took connections and passed nothing on for a minute. A message of 256 KiB then waited for 19 s more.

**Cause.** [The fix for narrow links](bug-slow-uplink-sends-for-ever.md) doubles an attempt's time whenever one runs out, and silence does that too. So the
attempt that was under way at the heal could be as long as the whole outage, up to 512 s for 1 MiB. All three clients did so.

**Fix.** Before an attempt that has grown by more than 5 s, the client asks that node for `/v1/cluster?brief=true`, with the usual patience. If that gets no
answer, neither is the attempt made nor does its time grow. Python and TypeScript ask only if the last attempt got no answer.

**Tests.** `TestBugSilencePassesForANarrowLink`, and "silence does not make an attempt outlast it by much" in the Python and TypeScript suites.

**Cost.** One small request before such an attempt. On a link that is so full that this request times out, the large one waits until the link has drained. Neither is measured.
