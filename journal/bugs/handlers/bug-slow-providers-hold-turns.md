# After a crash, slow providers held up turns in the sandbox

`slow_providers_hold_turns`

**How it showed.** Providers' calls that were repeated after a crash took both of the children for that, and a turn waited until a slow service had answered.

**Fix.** Providers have their own children. **Test.** `TestSlowProvidersHoldUpNoTurnAfterACrash`.

**Cost.** Up to six children at a time, where there were three. Slow providers can still delay each other.
