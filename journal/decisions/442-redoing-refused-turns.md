# 442. Redoing refused turns

## The problem

A release refused 64,079 valid events. After the fix their redeliveries got the same refusal, and with `IDFrom` no other id was taken.
Turns did not say which build took them, and choosing by time would have wrongly corrected 726.

## The build

A turn has the first four bytes of its executable's digest, as `keelhaul status` shows it: six bytes with the tag. A row for each
fence would be smaller, but it would have to follow splits, backups and expiry, and every reader would have to join it.

## The redo

It is an order in the actor's mailbox. The host reads the refused turn from the history, and takes an ordinary turn whose id is made from the first
id, or from the mail's sender and number. That id's receipt is all that makes it happen once, so races, kills and repeats need nothing new.

| Not chosen | Why |
| --- | --- |
| The command sends the body again | An erasure could come between the read and the send, and the data would be back. `IDFrom` refuses the id. Mail may be internal. |
| The id is made of the position | After a restore the same event can be refused at another position, and its redo's calls would get other keys. |
| A second refusal is a turn | A redo before the fix would spend the id, and a chain of redos of redos would follow. Now it leaves nothing. |
| Mail is redone from the history's JSON | That lacks fields which are hidden from JSON. The test's charge hides its amount, and would be redone as zero. Refused mail now keeps its stored form too, until an erasure. |

Timers, questions and answers are listed and not redone: an asker has had its refusal, and a timer's time has passed.

## Finding the turns

The feed would have served, but only for types that have one, and the trial read 415 MB to find its turns. `GET /v1/turns` has the hosts walk
the history instead, 4,096 rows a request. It has no index, so it costs the type's whole history, one shard after another.
The filters of `feed` and `history` run in the command, so a cursor means what it did. The HTTP feed has none.

A wrong guess: that the history's partitions hold only turns. The feed's rows lie there too, under an empty address.

## Left

A refusal that has expired cannot be listed, since nothing but its receipt is left. The preview says so. The simulator redoes clients' messages under faults,
in six runs of their own. Mail is redone through kills in `TestRedoIsOnceThroughRacesAndKills`, and on real processes by the manual's recipe.
