# A machine that was replaced takes the seat if its successor stays away

`replaced_machine_outwaits_its_successor`. It is open.

**Who found it.** It is what [the fix for short restarts](bug-replaced-machine-ousts-its-successor.md) left.

**How it shows.** The old machine is running again, and waits for its name. The successor is away for longer than `--repair-after`, and finds its sound disk retired. No turn is lost: a new disk is admitted only if every shard has a majority without the one that it replaces.

**Why it is open.** Until the successor is back, nothing tells this from one that has died for good. Then the old machine must get the seat with no operator, as any node with an empty disk does,
and `TestBugReplacedMachineOustsItsSuccessor` asks for that. So any wait that ends is too short for some restart. `doctor` warns of the old machine for as long as it waits.

**The attempt.** We let the old machine wait for ever, which is one condition less. This bug's test then passed, and that one failed: three minutes after the successor had died for good, all 32 shards still lacked a replica.
So would they if a node came back to an earlier address of its name, and found its disk corrupt. That trades a rebuild, which loses nothing, for a cluster that stays one failure from a stop until an operator acts. It was not kept.

**Test.** `TestBugReplacedMachineOutwaitsItsSuccessor` is expected to fail.
