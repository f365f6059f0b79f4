//go:build openbugs

package gate_test

import (
	"encoding/json"
	"net/netip"
	"testing"

	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

// unsigned reads a refund as a fee.
type unsigned struct{ plain[cents] }

func (unsigned) read(b []byte, v *cents) error {
	defer func() { v.Cents = max(v.Cents, -v.Cents) }()
	return json.Unmarshal(b, v)
}

func TestBugGateSeesEveryChangeOfMethods(t *testing.T) {
	before12 := func(r gate.Release) gate.Record { return must.Get(gate.Parse(gate.Founding(r))) }
	fee := state[first[cents, plain[cents]]]()
	type (
		port  struct{ Place string }
		berth struct{ Place, Berth string }
	)
	toCountry := converting(func(old berth) port { return port{old.Place[:min(2, len(old.Place))]} })
	checkVerdicts(t, []verdictCase{
		{"a misreading of a converted text", history(message[port](), message[berth](), toCountry), message[port](), "refused"},
		{"a misreading of only some values", history(fee), state[first[cents, unsigned]](), "refused"},
		{"a misreading in the deploy that upgrades", before12(fee), state[first[cents, inDollars]](), "refused"},
		{"a misreading of a word in that deploy", before12(state[netip.Addr]()), state[netip.Prefix](), "refused"},
	})
}
