package frozen

import (
	"encoding/json"
	"testing"
)

// tariffs is a table that other goroutines write, under a lock that no field shows.
var tariffs map[int]any

// ratedFee gets the table from its unmarshaler.
type ratedFee struct {
	Cents byte
	table map[int]any
}

func (f *ratedFee) MarshalBinary() ([]byte, error) { return []byte{f.Cents}, nil }

func (f *ratedFee) UnmarshalBinary(form []byte) error {
	*f = ratedFee{form[0], tariffs}
	return nil
}

// quotedFee gets it from a handler.
type quotedFee ratedFee

func (f quotedFee) Equal(other quotedFee) bool         { return f.Cents == other.Cents }
func (f *quotedFee) MarshalBinary() ([]byte, error)    { return []byte{f.Cents}, nil }
func (f *quotedFee) UnmarshalBinary(form []byte) error { f.Cents = form[0]; return nil }

// feeNote has raw JSON whose spelling must be restored, wherever that lies.
type feeNote[Fee any] struct {
	Fees []*Fee
	Note json.RawMessage
}

// To range over the table while another goroutine writes it would end the process. To do so takes an allocation for each entry.
func TestBugFirstDigestsRangeOverASharedMap(t *testing.T) {
	tariffs = map[int]any{}
	for i := range 20_000 {
		tariffs[i] = i
	}
	leavesTableAlone(t, &ratedFee{9, tariffs}, len(tariffs))
	leavesTableAlone(t, &gobbed[feeNote[ratedFee]]{feeNote[ratedFee]{[]*ratedFee{{9, tariffs}}, []byte("[1, 2]")}}, len(tariffs))
	leavesTableAlone(t, &gobbed[feeNote[quotedFee]]{feeNote[quotedFee]{[]*quotedFee{{9, tariffs}}, []byte("[1, 2]")}}, len(tariffs))
}

func leavesTableAlone[S any](t *testing.T, state *S, entries int) {
	var data []byte
	save := func() (err error) {
		if data, err = EncodeStateStamped(state); err == nil {
			data = WithHiddenFields(data, state, 10, func() {})
		}
		return err
	}
	for i, step := range []func() error{save, func() error { return DecodeState(data, new(S)) }} {
		if testing.AllocsPerRun(1, func() {
			if err := step(); err != nil {
				t.Fatal(err)
			}
		}) >= float64(entries) {
			t.Errorf("a %s of a %T has looked into the table", []string{"save", "load"}[i], state)
		}
	}
}
