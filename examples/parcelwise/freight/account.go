package freight

import (
	"fmt"
	"math"

	"github.com/keelhaul/keelhaul/actor"
)

// Accounts is the actor type of [Account].
var Accounts = actor.Define("account",
	actor.On[Charge]("charge", actor.Internal),
	actor.On[Settle]("settle"),
	actor.OnAnswer[Debited]("debited"),
	actor.OnQuestion[CreditCheck]("credit_check", actor.Internal),
)

// Account is what one customer owes.
type Account struct {
	Charges      int64 `json:"charges"`
	ChargedCents int64 `json:"charged_cents"`
	SettledCents int64 `json:"settled_cents"`
	// SettlingCents is with the payment provider, whose answer has not come.
	SettlingCents int64 `json:"settling_cents,omitempty"`
	// Debits counts the calls to the provider, and so names them.
	Debits int64 `json:"debits,omitempty"`
	// UnknownCents is the part of SettlingCents whose debits have ended with no answer.
	UnknownCents int64 `json:"unknown_cents,omitempty"`
	// UnconfirmedCents is the part of SettledCents that only the provider's books can confirm. Its debits
	// may have repeated lost ones, of other amounts, and their receipts did not say what was taken.
	UnconfirmedCents int64 `json:"unconfirmed_cents,omitempty"`
	// Waiting has the cents of each [Settle] that waits for an earlier debit.
	Waiting []int64 `json:"waiting,omitempty"`
}

// Charge passes one of a shipment's fees on to an account.
type Charge struct {
	Shipment actor.Key[Shipment] `json:"shipment"`
	Number   int64               `json:"number"` // which of the shipment's fees, from 1
	Cents    int64               `json:"cents"`
}

// Apply books the charge. It never refuses one, since its fee has been acknowledged. If the
// account is full the turn fails, and the charge is parked until a release has room for it.
func (m Charge) Apply(t *actor.Turn[Account]) error {
	if m.Cents > math.MaxInt64-t.State.ChargedCents {
		panic("the account's total would overflow")
	}
	t.State.Charges++
	return addCents(&t.State.ChargedCents, m.Cents)
}

// CreditLimitCents is the most that a customer may owe and still book.
const CreditLimitCents = 50_000_00

// CreditCheck asks whether an account could take on more debt.
type CreditCheck struct {
	Cents int64 `json:"cents"`
}

// Credit is how much more an account could owe.
type Credit struct {
	Cents int64 `json:"cents"`
}

// Answer refuses an amount that would break the limit. It reserves nothing, so an
// asker that has stopped waiting leaves nothing to undo.
func (m CreditCheck) Answer(t *actor.Turn[Account]) (Credit, error) {
	left := CreditLimitCents - (t.State.ChargedCents - t.State.SettledCents)
	if m.Cents > left {
		return Credit{}, fmt.Errorf("the account has %d cents of credit left", max(left, 0))
	}
	return Credit{Cents: left}, nil
}
