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
	// Cents is what it has taken under the debit's key. If it is zero, that is what was asked for.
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
func (Settle) Apply(t *actor.Turn[Account]) error {
	if open := t.State.ChargedCents - t.State.SettledCents - t.State.SettlingCents; open > 0 {
		t.State.SettlingCents += open
		t.State.Debits++
		actor.Call(t, Payments, Debit{Account: t.Key(), Cents: open}, Debited{Cents: open}, actor.Named(fmt.Sprint("debit/", t.State.Debits)))
	}
	return nil
}

// Debited is the sequel of a [Debit].
type Debited struct {
	Cents int64 `json:"cents"`
}

// Resume counts what was taken as settled, and the rest as open again. If nobody knows
// whether it was taken, the amount stays set aside, so that it is never collected twice.
func (m Debited) Resume(t *actor.Turn[Account], receipt DebitReceipt, err error) error {
	if none, ok := errors.AsType[*actor.Unanswered](err); ok && none.MayHaveActed {
		return nil
	}
	t.State.SettlingCents -= m.Cents
	if err == nil {
		t.State.SettledCents += cmp.Or(receipt.Cents, m.Cents)
	}
	return nil
}
