# Replaced pods were slow to meet

`replaced_pods_are_slow_to_meet`

**Who found it.** One of our testers.

**How it showed.** Nine pods came back at new addresses, which their service listed 2 s late. Actors resumed after about 40 s.

**The cause.** The manifest puts an address in brackets, which for IPv4 passed for a host name, so every old address was dialled in turn. And a name that had reached any one pod then rested for 30 s.

**The fix.** An address in brackets is an address. While members are missing, a name rests for only a second, and only those of its addresses that no known member has are tried. The same case now takes 2 s.

**Test.** `TestBugReplacedPodsAreSlowToMeet`.

**Cost.** While a member is missing, about ten nodes each look a `--join` name up once a second.
