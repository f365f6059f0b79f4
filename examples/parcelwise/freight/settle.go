package freight

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/actor"
)

// Payments is the payment provider. It refuses a [Debit] that is declined.
const Payments actor.Service[Debit, DebitReceipt] = "payments"

// Debit takes money from a customer.
type Debit struct {
	Account actor.Key[Account] `json:"account"`
	Cents   int64              `json:"cents"`
}

// DebitReceipt is the provider's word for a [Debit].
type DebitReceipt struct {
	// Cents is what it has taken under the debit's key. It is zero if the provider does not say.
	Cents int64 `json:"cents,omitempty"`
}

// Settle collects what an account owes.
type Settle struct {
	Note string `json:"note,omitempty"`
}

// Apply debits whatever is neither settled nor on its way to being so. The amount
// is set aside in the same turn that makes the call, so a second Settle cannot
// collect it again.
//
// Debits are named by their count, and not by their amount or their message. A restore takes the count
// back, so the account goes through the lost debits again under their old keys, however the charges now fall
// among them. The provider takes nothing for those, and its receipts say what it took the first time.
//
// A receipt may thus be for more than its debit asked, and a debit made before it came would take the
// difference again. So once turns have been lost, an account has one debit at a time.
func (Settle) Apply(t *actor.Turn[Account]) error {
	a := &t.State
	open := a.ChargedCents - a.SettledCents - a.SettlingCents
	for _, cents := range a.Waiting {
		open -= cents
	}
	if open > 0 && len(a.Waiting) == mostWaiting {
		a.Waiting[mostWaiting-1] += open
	} else if open > 0 {
		a.Waiting = append(a.Waiting, open)
	}
	debitWaiting(t)
	return nil
}

// mostWaiting bounds an account's state. Further settles join the last.
const mostWaiting = 1000

// debitWaiting makes a debit for each waiting [Settle] that may have one now. Each asks for what
// it found open, unless a receipt has since shown that less is.
func debitWaiting(t *actor.Turn[Account]) {
	a := &t.State
	for ; len(a.Waiting) > 0; a.Waiting = a.Waiting[1:] {
		if t.AfterLoss() && a.SettlingCents > a.UnknownCents {
			return
		}
		if open := min(a.Waiting[0], a.ChargedCents-a.SettledCents-a.SettlingCents); open > 0 {
			a.SettlingCents += open
			a.Debits++
			actor.Call(t, Payments, Debit{Account: t.Key(), Cents: open}, Debited{Cents: open}, actor.Named(fmt.Sprint("debit/", a.Debits)))
		}
	}
	a.Waiting = nil
}

// Debited is the sequel of a [Debit].
type Debited struct {
	Cents int64 `json:"cents"`
}

// Resume counts what was taken as settled, and the rest as open again. If nobody knows
// whether it was taken, the amount stays set aside, so that it is never collected twice.
func (m Debited) Resume(t *actor.Turn[Account], receipt DebitReceipt, err error) error {
	if none, ok := errors.AsType[*actor.Unanswered](err); ok && none.MayHaveActed {
		t.State.UnknownCents += m.Cents
	} else if t.State.SettlingCents -= m.Cents; err == nil {
		t.State.SettledCents += cmp.Or(receipt.Cents, m.Cents)
		if receipt.Cents == 0 && t.AfterLoss() {
			t.State.UnconfirmedCents += m.Cents
		}
	} else if errors.Is(err, actor.ErrNameUsed) { // an erasure has set the count back, so try the next name
		t.State.Waiting = append(t.State.Waiting, m.Cents)
	}
	debitWaiting(t)
	return nil
}
