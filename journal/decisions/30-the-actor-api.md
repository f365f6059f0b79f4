# The actor API: a message is its own handler

**Problem.** Users should get compile errors for a wrong target or a wrong reply type, with no code generation,
and the runtime should see only bytes.

**Shape.** A message's one method, `Apply(*Turn[S])` or `Answer(*Turn[S]) (R, error)`, names its actor and its
reply. Go infers both from the method, so `actor.On[Fee]("fee")` needs one type argument. Handlers never mention
the variable that `Define` returns, so two actor types can send to each other without an initialisation cycle.

**From Go types to journal names.** A process-wide registry, filled by `Define`, would save passing the
definitions to the client. We pass them instead. A global could not hold two releases of one type in one
test, which is how migrations are tested, and a forgotten type would be found by the linker's luck rather than
by an error.

**Mistakes inside a turn.** `Send` and `SetTimer` return no error; they spoil the turn. The question was which
way. Failing it is right for a bug, since the message survives until the fix. But an account key comes from a
client's body, and failing would answer 500 for ever and tell the client to retry. So what can come from data
(a bad key or timer name, an oversized message) refuses, and what can only come from code (an unregistered
message, state that will not encode) fails.

**Unexported fields are an error at start-up.** `encoding/json` drops them silently, and the actor would forget
them after each turn.

**State is decoded for every turn.** Keeping the Go value between turns would be faster, but a refusal or a panic
halfway would leave it half changed, and Go has no cheap deep copy. What it costs, for decoding a shipment and a
112-byte fee and encoding the shipment (three runs each, on a shared machine):

| | µs | allocations |
| --- | --- | --- |
| `encoding/json` | 3.8-5.9 | 14 |
| `go-json-experiment/json` (the coming `encoding/json/v2`) | 2.2-2.7 | 3 |
| the same, set to v1's rules | 2.3-2.6 | 3 |
| `segmentio/encoding` | 1.4-1.7 | 6 |

We kept `encoding/json`. These are users' types and users' stored data, so the rules must be exactly the ones that
they know, and 2 to 3 µs did not seem worth any doubt about that. Revisit it if a profile of a whole node
says otherwise. A type that cares can bring a binary form.

**Migrations go straight to the current type,** one for each old version, rather than in a chain. The compiler then
checks every one against the actor's state, and a user who wants a chain composes functions.
