# No sandbox runs a provider

## The problem

Code that was running when a node died is tried in a child process first. For a provider that trial is a real request, built without what only a node loads, and the service
remembers it under the call's key. It was the sandbox's one wrong answer: [`rehearsal_reaches_a_service`](../bugs/calls/bug-rehearsal-reaches-a-service.md).

## Options

| | Wrong requests | A provider that ends its process |
| --- | --- | --- |
| As it was: a cancelled context, and a live one after two deaths | yes | 2 deaths, or 6 or 7 if that needs a slow answer |
| Always a cancelled context | from any provider that does not pass it on, as with `http.Post` | measured earlier: 43 deaths in 120 s if it needs the answer |
| A child with no network | no, but it needs privileges, and `Setup` may need the network | as above |
| **Never run it there** | no | see below |

A crash costs time, and a wrong request costs money. So the providers' sandboxes are deleted, and holds do the containing.

- A call in which Go has reported the crash is parked, after at most a majority's deaths, as before.
- A call that ends the process silently looks like one that was running at kills. It is held for 10 s after three deaths, then 80 s, then 11 minutes each time: 10 deaths in the first hour of a model.
- If every call does that, each would take its three deaths. So once a second call has met three, the whole provider is held likewise: 13 deaths in the hour. A sound provider whose node was killed every 20 s was never held.

On three real nodes, with a service whose every answer is fatal and takes 4 s, one run had 9 deaths in the first 20 s and none in the next 100.

## What went wrong on the way

- The hold of a whole provider did nothing at first: 313 deaths an hour in the model, one every 12 s. We rewrote its rule, and the pace stayed. The rule was never reached: code whose probation had passed was let through before it.
- Simulated seed 9 had one parked call kill six nodes. An orderly restart ends a node's holds, and parked calls are retried by each new host, which used to be safe in the sandbox.
  The parked row now lists the executables that the call has crashed, and only another one tries it.

## What it costs

`fatal_provider_kills_again` is open in its place, with the two tests that no longer hold. A parked call does not show what its process printed, and a provider that calls `log.Fatal` is never parked.
Running the application in a worker process would end both.

## A case that showed later

A provider whose goroutine panics after it has returned killed four nodes in one run of `TestRealPanicBehindACallKillsNoHostAfterHost`, where three are allowed. It had passed three full runs before.
That case is unchanged, and is now an expected failure of `fatal_provider_kills_again`. The case of a timer stays in the suite.
