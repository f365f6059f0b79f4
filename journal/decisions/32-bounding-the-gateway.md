# Bounding the gateway's memory and time

**Problem.** Overload must give 429 and not a larger heap, and every request needs an answer within its time-out,
even when the client is the slow one.

**One budget, in bytes.** Requests, sends and bodies each have a cost, and share a part of `--memory`. Separate limits would
each have to assume the worst of the others. Nothing queues for the budget: waiting would only make answers late.

**Claim memory as the body arrives.** Claiming `Content-Length` up front is simpler, but then sixteen idle
connections that each promise 16 MiB shut out everybody. The buffer starts at 32 KiB at most and grows fourfold as
it fills. A test stalls 100 such connections and is still served.

**History was a hole in the first version.** It charged a flat 256 KiB a page, but a page of large turns can be
24 MiB, so a thousand readers could have held 24 GiB. We saw it on reading the journal's page limit, not in a run.
Now 32 pages at most are fetched at once, and each is charged its real size on arrival.

**Answer first, then drain.** Go's server reads up to 256 KiB of an unread body before it sends a response, and
hangs up if there is more. A slow body would then delay its own 429, and a client that writes everything before
it reads would see a broken pipe in place of 413. The gateway flushes the answer and then discards the body, up to
64 MiB and until the time-out. If that fails it hangs up, so the rest is never read as a request.

**Two deadlines.** If the host and the gateway gave up together, 425 would always lose the race to 503, and the
client would learn "unknown" where the truth is "not applied". The cluster gets the time-out less a quarter (250 ms
at most), and the gateway gives up a twentieth early (50 ms at most).

**No `http.ServeMux`.** It redirects paths with `..` or `//` in them, and those can be keys.

**Measured.** One node with `--memory 1GiB`, and 600 connections posting 1 MB bodies for 20 s: 797 were applied,
20,951 got 429, and the resident size stayed at 0.95-0.99 GiB. A first run had grown to 1.41 GiB and was still
growing, with only 0.39 GiB of live heap. That program was built with cgo, where Pebble's memory lies outside the
collector's limit; `make build` does not use cgo. With a missing predecessor and time-outs of 50, 100 and 300 ms, all
6,600 sends to three nodes got 425 rather than 503, and all in time.
