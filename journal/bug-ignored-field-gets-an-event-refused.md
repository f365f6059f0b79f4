# Ignored field gets an event refused

`ignored_field_gets_an_event_refused`. Open; no fix has been tried. [Its script](../test/bugs/real/ignored_field_gets_an_event_refused/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: promise (a provider's event gets 400 at every delivery, for a field that the program never reads)

Needs: plain use: `IgnoreUnknown`, and a sender that cuts a text within an emoji. `JSON.stringify` then writes `\ud83d`, which RFC 8259's grammar allows

Promise: with `IgnoreUnknown`, "A field that the message lacks | It is passed over", at any depth (docs/webhooks.md). No page lists this among the refusals.

Seen, in 3 of 3 runs: 400, "the body is not valid JSON: invalid surrogate pair ... within /preview". The payment is never applied, and its sender cannot be made to mend it.

With `--control` the emoji is whole, and it gets 200: 2 of 2.

Cause (read): `normalize` (internal/gateway/validate.go) judges all of a body's text before anything is passed over.

Fix to try: for such a message, refuse half a pair only in the id, the key and the fields that are read, and keep the escape as it is elsewhere.
