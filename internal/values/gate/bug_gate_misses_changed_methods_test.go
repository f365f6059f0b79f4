//go:build openbugs

package gate_test

import (
	"encoding/json"
	"net/netip"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// inUnit is a fee whose methods write it in units of so many cents as U has bytes.
type inUnit[U [1]byte | [100]byte] struct{ Cents int }

func (f inUnit[U]) MarshalJSON() ([]byte, error) { return json.Marshal(f.Cents / len(*new(U))) }
func (f *inUnit[U]) UnmarshalJSON(b []byte) error {
	defer func() { f.Cents *= len(*new(U)) }()
	return json.Unmarshal(b, &f.Cents)
}

// forgetful lists that form, and reads nothing of it.
type forgetful struct{ Amount int }

func (forgetful) MarshalJSON() ([]byte, error) { return []byte("{}"), nil }
func (*forgetful) UnmarshalJSON([]byte) error  { return nil }

func TestBugGateSeesEveryChangeOfMethods(t *testing.T) {
	actor.ByMethods[inUnit[[1]byte]]("fee-1")
	actor.ByMethods[forgetful]("fee-2", "fee-1")
	fee := history(state[inUnit[[1]byte]]())
	checkVerdicts(t, []verdictCase{
		{"a misreading of cents as dollars", fee, state[inUnit[[100]byte]](), "refused"},
		{"a misreading of a listed form", fee, state[forgetful](), "refused"},
		{"a misreading of a word in the deploy that upgrades", before12(state[netip.Addr]()), state[netip.Prefix](), "refused"},
	})
}
