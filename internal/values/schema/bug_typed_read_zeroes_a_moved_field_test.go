//go:build openbugs

package schema

import "testing"

func TestBugTypedReadZeroesAMovedField(t *testing.T) {
	type invoice struct {
		Cents int
		Fees  []struct{ Kind string }
	}
	for data, want := range map[string]string{
		`{"Fees":[{"Kind":"toll","Cents":900}]}`:           "as if it were moved",
		`{"Cents":1,"Kind":"toll","Fees":[{}]}`:            "as if it were moved",
		`{"Cents":1,"Fees":[{"Kind":"toll","Cents":900}]}`: "", // the nodes have added it
		`{"Fees":[{"Kind":"toll"}]}`:                       "", // the client has
		`{"Fees":[{"Kind":"toll","Note":"paid"}]}`:         "",
	} {
		wantError(t, data, DecodeResponse([]byte(data), new(invoice)), want)
	}
}
