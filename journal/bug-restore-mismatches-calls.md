# After a restore, a beat or a message can be matched to the wrong old call

`restore_mismatches_calls`. **Open.** It is what [making keys from causes](bug-call-keys-drift.md) leaves, for requests that come out the same. `TestBugRestoreMismatchesCalls` has four stories.

| How it shows | The cause |
| --- | --- |
| A message that starts a rent for each minute comes again. Three more rents are booked, and none is paid. A poll would get old answers. | The new timer's first beats have the keys of the old one's. |
| A restored timer collects three instalments, and five are paid. | It has missed beats, so all but its first have new keys. |
| A turn sent two messages of one name to one actor, and now sends only the second. That is paid twice. | Such messages are known by their rank. |
| Their bodies begin with a random number, and now sort otherwise. Both are paid twice. | The rank is by the bodies. |

**Why no choice of key mends them all.** The runtime sees the same rows whether a beat means "the second instalment" or "March". Keys by the count of beats are right for the first
and lose the second's payments; keys by due time pay the first twice. Likewise the order of sending fails for a range over a map, and the bodies fail if they hold the time or a random number.
Due times and the order of sending were the first design, and [went wrong](bug-call-keys-drift.md) in just those ways.

**Left to try.** Let a handler say what a call is for, and make the key from that alone.

**To avoid it,** put the period into the request of a rent or a poll, keep random numbers out of mail that leads to calls, and compare the books after a restore.
