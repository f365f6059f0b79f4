# A webhook's repeat with other values is told "not applied" before its look-up

`webhook_with_other_values_is_denied_before_its_look_up`.

**Who found it.** A review of [the fix for other spellings](bug-respelled-webhook-repeat-is-told-not-applied.md).

**How it shows.** A Python or TypeScript webhook has not yet learnt where bodies have their ids and keys. Two calls wait with one event, whose bodies differ in a value that the message ignores, such as a count of attempts.
One gives up, and gets `Unavailable` or its signal's error. The other is applied. A caller that sends the event again gets the first answer, since its id is in the body.

**The cause.** Without the pointers, nothing tells such a repeat from another event for the same actor.

**What was considered.** Any two bodies that share a value could be taken for one message. That is sound, but nearly every waiting call would then get `Unknown`, and its event would be kept and sent later.
The clients' tests require that another event for the same actor gets `Unavailable`. The whole fix is to look the pointers up before any call is taken, as Go does, which changes the clients' interface.

**The end.** Calls count as possibly one event whenever any pointers could make them so: see entry 341.

**Test.** "A webhook does not deny an event that a call in another spelling may apply", in both clients.
