# A promotion dropped a hold that the standby had confirmed

`promotion_drops_a_services_hold`

**Who found it.** An independent tester.

**How it showed.** `calls hold` on a standby succeeded. After the promotion there was no hold, and the bank was called. A retention went the same way.

**The cause.** The standby took the order, and then copied its primary's settings over it.

**The fix.** The directory lists the requests that a standby keeps, and refuses all others. `schema forget` is refused too.

**Test.** `TestAStandbyRefusesTheOrdersThatItWouldNotKeep`.

**Cost.** To hold one service, promote with all calls held, hold it, and release the rest.
