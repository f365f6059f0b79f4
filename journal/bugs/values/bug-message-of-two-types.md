# A Go type that two actor types registered was sent under the wrong name

`message_of_two_types`. One struct was a question to a seller and a buyer's sequel, under two names. One of the two was saved under the other's name, by the order of a map, and parked for ever.

**Cause.** Names were looked up by the message's Go type alone.

**Fix.** They are looked up by the receiver's type too, in handlers, `actortest` and the Go client. A message that its receiver does not register now fails the sender's turn, even if another type has it.

**Test.** `TestBugMessageOfTwoTypes`.

**Cost.** None. Refusing such a program at start-up would also have done, but it is a sound one. Mail already parked under the wrong name must be skipped and sent again.
