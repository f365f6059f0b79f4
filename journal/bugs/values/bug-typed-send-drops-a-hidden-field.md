# A Go client sent 0 for a field that JSON passes over

**Who found it.** An independent tester, as `typed_send_drops_a_hidden_field`.

**How it showed.** A message had an unexported amount with a tag `store`. `client.Send` of 900 returned nil, and the handler applied 0.

**The cause.** Only some kinds of type were read back before they were sent, and this was not among them.

**The fix.** A type with a stored field that is unexported or tagged `json:"-"` is read back too. The send fails and names the field, unless that is zero.

**Test.** `TestMessageWithAValueThatJSONLacksIsNotSent`.

**Cost.** `actortest.Send` sends as a client does, so it fails likewise, even for an `Internal` message.
