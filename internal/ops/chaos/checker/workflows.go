package checker

import "github.com/keelhaul/keelhaul/internal/base/api"

// The messages with which Parcelwise calls its payment provider, and with which a
// booking asks an account.
const (
	Settle        = "settle"
	Debited       = "debited"
	Book          = "book"
	CreditCheck   = "credit_check"
	CreditChecked = "credit_checked"
)

// CreditLimit is the most cents that an account may owe and still pass a credit check.
const CreditLimit = 50_000_00

// Requested is the stage of a booking that waits for its credit check.
const Requested = "requested"

// Ending is what a sequel was given.
type Ending struct {
	Outcome string `json:"outcome"`
}

var replied, refused, timedOut = Ending{"replied"}, Ending{"refused"}, Ending{"timed_out"}

// settles has the cents of each of an account's settles that has no debit yet. A settle gets its debit at
// once, except after a restore or a recovery, which the turn's token shows. An account then has one at a time.
type settles []int64

// debit sets aside the cents of the debit that a turn makes, if it makes one.
func (waiting *settles) debit(s *State, t *Turn) {
	if t.Message == Settle {
		open := s.ChargedCents - s.SettledCents - s.SettlingCents
		for _, cents := range *waiting {
			open -= cents
		}
		if open > 0 {
			*waiting = append(*waiting, open)
		}
	}
	if len(*waiting) > 0 && (t.Token < api.DatedTokens || s.SettlingCents == 0) {
		s.SettlingCents, *waiting = s.SettlingCents+(*waiting)[0], (*waiting)[1:]
	}
}

// after extends the model to these messages.
func (s State) after(t *Turn) (State, api.Outcome) {
	switch t.Message {
	case Settle: // see [settles]
	case Debited:
		s.SettlingCents -= t.Body.Cents
		if t.Result == replied {
			s.SettledCents += t.Body.Cents
		}
	case CreditCheck:
		if s.ChargedCents-s.SettledCents+t.Body.Cents > CreditLimit {
			return s, api.Refused
		}
	case Book:
		if s.Stage != "" && s.Stage != "rejected" {
			return s, api.Refused
		}
		s.Stage = Requested
	case CreditChecked:
		if s.Stage = "rejected"; t.Result == replied {
			s.Stage = "confirmed"
		}
	default:
		return s.apply(t.Message, t.Body)
	}
	return s, api.Applied
}
