# After one huge fee, an account's later fees were never charged

`fee_never_charged`

**How it showed.** A fee of 2^63-1 cents was acknowledged. So were the fees after it, but the account had one charge.

**The cause.** This is a bug of the example, not of the runtime. A shipment checked a fee only against its own total. The account refused a charge
that would overflow the account's total, and a refusal consumes mail.

**The fix.** A shipment refuses a fee over 10^13 cents, with 422. It would take over 900,000 of the largest fees to fill an account. If that happens, the account's
turn fails instead of refusing, so the charge is parked: it is kept, `keelhaul parked` and the alerts show it, and a release with a wider total applies it.

**Tests.** `TestBugFeeNeverCharged`. `TestAFullAccountKeepsAChargeThatItCannotBook` replaces a test that required the refusal.

**Cost.** A fee over 10^13 cents is no longer taken.

**Rejected.** Totals of unbounded size. They need no limit, but every client that reads `charged_cents` as a 64-bit integer would then fail on such an account.

**Attacked.** An independent reviewer read every way in which an account could refuse a charge, and found no other. The test fails without the limit.
