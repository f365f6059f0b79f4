# 715. The work of a redo

## The problem

A redone message comes after turns that should have followed it. The host kept its own turn from erasing those, but not its timers, its sequels or its mail, which may run days later and at other actors.

## The decision

Their scopes carry the dates of the refusal and of the redo. A turn with that mark fails if it would erase or end an actor that has had a turn between the two. It is then parked, and only an operator's retry of what was parked for this reason lets it through.
The verdict is taken at the first marked turn of an actor that sets a timer, and goes with the timer, which may outlast the history. Where the history is gone and there is no verdict, the work is parked.

| Not chosen | Why |
| --- | --- |
| Ask for `--anyway` whenever a redo has timers or mail | Nearly all have, and an operator who must list them all allows everything. |
| Count every turn after the refusal | The redo's own polls would count, and so would all of a shipment's later life. Each redone saga would be parked at its end. |
| Count the turns of the last *d* before the erasure, if the redo was *d* late | That is what a punctual erasure would have spared. But the customer's return would have cancelled a timer of 30 days, had it come after that was set. |
| Pass over other redos in the history | A busy actor's would be read for each piece of mail. Counting them only parks more. |
| Park it as doubtful mail | That gives its calls new keys, and keeps a hold from ending. |

## What it leaves

Turns after the redo have not overtaken it, and are not protected. That includes mail from the redo of another actor's later refusal, if that arrives after this redo.
Between actors it goes by their hosts' clocks. The mark never expires, so mail from a redone repeating timer that ends an older actor is parked even a year later.
