package checker

import "github.com/keelhaul/keelhaul/internal/base/api"

// Parcelwise's messages.
const (
	CarrierEvent   = "carrier_event"
	CustomsFee     = "customs_fee"
	Payment        = "payment"
	SetDeadline    = "set_deadline"
	CancelDeadline = "cancel_deadline"
	Deadline       = "deadline"
	Charge         = "charge"
)

// Body has the fields of all of Parcelwise's messages, and of a desk's.
type Body struct {
	Code     string `json:"code,omitzero"`
	Account  string `json:"account,omitzero"`
	Shipment string `json:"shipment,omitzero"`
	Name     string `json:"name,omitzero"`
	Number   int64  `json:"number,omitzero"`
	Cents    int64  `json:"cents,omitzero"`
	DueMs    int64  `json:"due_ms,omitzero"`

	FreightCents int64 `json:"freight_cents,omitzero"`
	QuoteMs      int64 `json:"quote_ms,omitzero"`

	To      string `json:"to,omitzero"`
	UntilMs int64  `json:"until_ms,omitzero"`
}

// State has the documented fields of a shipment and of an account, and a booking's stage.
type State struct {
	Events         int64  `json:"events,omitzero"`
	Status         string `json:"status,omitzero"`
	Fees           int64  `json:"fees,omitzero"`
	FeesCents      int64  `json:"fees_cents,omitzero"`
	PaidCents      int64  `json:"paid_cents,omitzero"`
	DeadlinesFired int64  `json:"deadlines_fired,omitzero"`
	Charges        int64  `json:"charges,omitzero"`
	ChargedCents   int64  `json:"charged_cents,omitzero"`
	SettledCents   int64  `json:"settled_cents,omitzero"`
	SettlingCents  int64  `json:"settling_cents,omitzero"`
	Stage          string `json:"stage,omitzero"`
}

// apply is Parcelwise, written again from its documentation. It shares no code
// with the application, so that a mistake cannot agree with itself.
func (s State) apply(message string, b Body) (State, api.Outcome) {
	if (message == CustomsFee || message == Payment) && b.Cents <= 0 {
		return s, api.Refused
	}
	switch message {
	case Deadline:
		s.DeadlinesFired++
		return s, api.Applied
	case Charge:
		s.Charges++
		s.ChargedCents += b.Cents
		return s, api.Applied
	case CarrierEvent:
		s.Status = b.Code
	case CustomsFee:
		s.Fees++
		s.FeesCents += b.Cents
	case Payment:
		s.PaidCents += b.Cents
	}
	s.Events++
	return s, api.Applied
}

// replay returns the state at each position of a journal, from 0.
func replay(turns []Turn) []State {
	states := make([]State, len(turns)+1)
	var waiting settles
	for i, t := range turns {
		states[i+1] = states[i]
		if t.Outcome == api.Applied {
			states[i+1], _ = states[i].after(&turns[i])
			waiting.debit(&states[i+1], &turns[i])
		}
	}
	return states
}
