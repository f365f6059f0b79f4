package frozen

import (
	"encoding/json"
	"testing"
)

type (
	chargesTuple struct{ Fees, Taxes []int }
	tolledTuple  struct{ Fees, Tolls, Taxes []int }
)

func (c chargesTuple) MarshalJSON() ([]byte, error)     { return json.Marshal(fieldsToList(&c)) }
func (c tolledTuple) MarshalJSON() ([]byte, error)      { return json.Marshal(fieldsToList(&c)) }
func (c *chargesTuple) UnmarshalJSON(data []byte) error { return readList(data, fieldsToList(c)) }
func (c *tolledTuple) UnmarshalJSON(data []byte) error  { return readList(data, fieldsToList(c)) }

func TestBugListInsertedInATuple(t *testing.T) {
	var read tolledTuple
	if got, _ := checkedFate(t, chargesTuple{[]int{900}, []int{180}}, &read); got == fits {
		t.Errorf("the taxes are read as tolls: %+v", read)
	}
}
