package frozen

import (
	"encoding/json"
	"testing"
	"time"
)

// A rezoned is a gob of a deadline, which is moved to readZone as it is read.
type rezoned gobbed[deadline]

var readZone *time.Location

func (r *rezoned) MarshalBinary() ([]byte, error) { return (*gobbed[deadline])(r).MarshalBinary() }

func (r *rezoned) UnmarshalBinary(form []byte) error {
	err := (*gobbed[deadline])(r).UnmarshalBinary(form)
	r.V.Due = r.V.Due.In(readZone)
	return err
}

func TestBugOldHostErasesAnOffsetInAPlainGob(t *testing.T) {
	due := gobbed[deadline]{deadline{dueInTokyo}}
	readZone = time.UTC
	wantFateFromVersion10(t, added, due, new(rezoned))
	wantFateFromVersion10(t, added, enciphered[gobbed[deadline]]{due}, new(enciphered[rezoned]))
	wantFateFromVersion10(t, fits, due, new(gobbed[deadline]))
	wantFateFromVersion10(t, fits, enciphered[gobbed[deadline]]{due}, new(enciphered[gobbed[deadline]]))

	readZone = dueInTokyo.Location()
	data := savedAt10(t, rezoned(due))
	readZone = time.FixedZone("", 10*3600)
	wantError(t, "once the zone's rules have changed", DecodeState(data, new(rezoned)), "")
}

// A checkedTriple has an unmarshaler, but is written as any array is.
type checkedTriple [3]int

func (c *checkedTriple) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*[3]int)(c)) }

func TestArrayWithAnUnmarshalerPadsNoList(t *testing.T) {
	wantFate(t, added, of[[]int]{[]int{1}}, new(of[checkedTriple]))
	wantFate(t, fits, of[[]int]{[]int{1, 2, 0}}, new(of[checkedTriple]))
}
