# `settle` trusts a bare success

## The problem

Parcelwise's provider acts once on a key and then repeats its status. Its 2xx has no amount. After a restore, `debit/1` may ask for 800 where its lost turn took 500. The account
booked 800, and showed nothing amiss. [The audit's books](../../decisions/209-one-clusters-life.md) were out by -2% to 24% an account.

## No keys can be right

The premises are Parcelwise's own definition. A `settle` in a cluster that has lost nothing makes one request, for all that is open. The provider has one route, which takes a positive amount and gives no refund.

Take a backup, and then one of three pasts. There are two fees, of 500 and 300.

| Past | Lost turns | The provider's books |
| --- | --- | --- |
| A | none | empty |
| B | both fees, and `settle` | 800 under some key *b* |
| C, the test's | the first fee, and `settle` | 500 under some key *c* |

Now restore, send both fees and any number of settles, and release. The disks, the messages and the clock are the same in all three, and every request gets a bare 2xx, whether its key is known or not.
So whatever the program is, it makes the same requests in all three, and in each the books must end at 800.

1. In B nothing more may be taken. So every request has the key *b*.
2. In A, 800 must be taken. So the first of them asks for 800.
3. In C the books then end at 500 if *b* is *c*, and at 1,300 if it is not.

The argument assumes nothing about how keys are made, or how the restored account divides its requests. It is the same for a forced recovery from a replica that missed all those turns.

## What was considered

| Option | A | B | C | |
| --- | --- | --- | --- | --- |
| The debit's number, as today | 800 | 800 | 500 | Right in all three if receipts have amounts. |
| The amount or the range of cents in the name, so that a key has one amount | 800 | 800 | 1,300 | Wrong even with receipts. |
| A request for each aligned block of cents, 256 + 128 + ... | 800 | 800 | 1,300 | The blocks of 500 are not among those of 800. For every total's keys to contain every smaller total's, each key must be one cent. |
| A request for each fee, named by its shipment and `number` | 800 | 800 | 800 | Breaks the first premise. Wrong if fees come again in another order, since their numbers then change. |
| A request for each fee, named by the fee's id at its source | 800 | 800 | 800 | Right, but breaks the first premise: a customer with 10,000 fees gets 10,000 debits, some of which may be declined, and each charge writes a row more. It must be so before the loss too, since B's key is made then. |
| Book no bare success after a loss | 800 | 800 | 500 | The same money moves. And no disk says how many debits were lost, so that account would never be settled again. |

The figures are worked out, and only the first row was run.

## What was done

The missing fact is in the provider's books alone, so the operator states it. Calls are held after a loss by default, and `keelhaul calls answer` gives the sequel the amount.
`TestSettleThatIsAnsweredFromTheBooksNeedsNoReceipts` ends at 800 in all three pasts, after a restore and after a recovery.

If the calls are released unseen, the account no longer passes its guess off as a fact: what it books on a bare success after a loss also goes into `unconfirmed_cents`. That errs towards doubt, since a debit that is new looks the same.

The wrong amount is now a limit of the fault model, and keeps its test. The manual gives the fifth option to programs that are free to take it.
