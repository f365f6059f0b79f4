# A rotation by an earlier command dropped the keys' limits

`earlier_command_drops_the_keys_limits`. Fixed.

**Who found it.** An independent tester suspected it, and a test showed it.

**How it showed.** A node with keys for certain hosts took new ones that were for every site.

**The cause.** An earlier `keys rotate` knows of no limits.

**The fix.** A running node refuses that first step, so the rotation stops there. Its log gives the command that takes the step again.

**Test.** `TestRotationByAnEarlierReleaseDoesNotDropTheLimits`.

**Cost.** None. A node that starts takes such keys, since it has no others, and `--unchecked` gets past the refusal.
