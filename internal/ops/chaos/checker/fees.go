package checker

import (
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// checkFees follows every fee from its shipment's journal to its account's.
// The two must pair off exactly: no fee without its charge, no charge without
// its fee, and none twice.
func checkFees(x *index, v *Verdict) {
	// A fee is known by its shipment and its number there.
	type fee struct {
		shipment string
		number   int64
	}
	type charge struct {
		account string
		*Turn
		paired bool
	}
	var inOrder []*charge
	charges := map[fee]*charge{}
	for _, a := range x.actors {
		for i, t := range a.turns {
			if t.Message != Charge || t.Outcome != api.Applied {
				continue
			}
			f := fee{t.From, t.Body.Number}
			if first := charges[f]; first != nil {
				v.violate(a.name, "fee %d of %s was charged at position %d and again at %d", f.number, f.shipment, first.Position, t.Position)
				continue
			}
			charges[f] = &charge{account: a.name, Turn: &a.turns[i]}
			inOrder = append(inOrder, charges[f])
		}
	}

	for _, a := range x.actors {
		_, key, _ := strings.Cut(a.name, "/")
		for i, t := range a.turns {
			if t.Message != CustomsFee || t.Outcome != api.Applied {
				continue
			}
			v.Checked++
			f := fee{a.name, a.states[i+1].Fees}
			c := charges[f]
			if c == nil {
				v.violate(a.name, "fee %d, at position %d, never reached account/%s", f.number, t.Position, t.Body.Account)
				continue
			}
			c.paired = true
			if c.account != "account/"+t.Body.Account || c.Body != (Body{Shipment: key, Number: f.number, Cents: t.Body.Cents}) {
				v.violate(a.name, "fee %d was %s, but %s was charged %s", f.number, show(t.Body), c.account, show(c.Body))
			}
			if delay, late := x.lateByWallClock(v, t.TimeMs, c.TimeMs, a.name, c.account); late {
				v.violate(a.name, "fee %d, released at %v, took %v to reach %s", f.number, x.offset(t.TimeMs), delay, c.account)
			}
		}
	}

	for _, c := range inOrder {
		if !c.paired {
			v.violate(c.account, "no committed fee explains the charge %s", show(c.Turn))
		}
	}
}
