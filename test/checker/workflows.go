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

// after extends the model to these messages.
func (s State) after(t *Turn) (State, api.Outcome) {
	switch t.Message {
	case Settle:
		s.SettlingCents = s.ChargedCents - s.SettledCents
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
