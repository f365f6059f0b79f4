package frozen

import (
	"encoding/json"
	"reflect"
	"testing"
)

func fieldsToList(v any) (list []any) {
	for _, f := range reflect.ValueOf(v).Elem().Fields() {
		list = append(list, f.Addr().Interface())
	}
	return list
}

type (
	feeTuple        struct{ Cents, Tax int }
	insertedTuple   struct{ Cents, Toll, Tax int }
	prependedTuple  struct{ Toll, Cents, Tax int }
	appendedTuple   struct{ Cents, Tax, Toll int }
	defaultingTuple struct{ Toll, Cents, Tax int } // its toll is written last, and is 3 if it is not stored
)

func readList(data []byte, fields []any) error { return json.Unmarshal(data, &fields) }

func (f feeTuple) MarshalJSON() ([]byte, error)       { return json.Marshal(fieldsToList(&f)) }
func (f insertedTuple) MarshalJSON() ([]byte, error)  { return json.Marshal(fieldsToList(&f)) }
func (f prependedTuple) MarshalJSON() ([]byte, error) { return json.Marshal(fieldsToList(&f)) }
func (f appendedTuple) MarshalJSON() ([]byte, error)  { return json.Marshal(fieldsToList(&f)) }

func (f defaultingTuple) MarshalJSON() ([]byte, error) {
	return json.Marshal([]int{f.Cents, f.Tax, f.Toll})
}

func (f *feeTuple) UnmarshalJSON(data []byte) error       { return readList(data, fieldsToList(f)) }
func (f *insertedTuple) UnmarshalJSON(data []byte) error  { return readList(data, fieldsToList(f)) }
func (f *prependedTuple) UnmarshalJSON(data []byte) error { return readList(data, fieldsToList(f)) }
func (f *appendedTuple) UnmarshalJSON(data []byte) error  { return readList(data, fieldsToList(f)) }

func (f *defaultingTuple) UnmarshalJSON(data []byte) error {
	f.Toll = 3
	return readList(data, []any{&f.Cents, &f.Tax, &f.Toll})
}

func TestBugFieldInsertedInATuple(t *testing.T) {
	for _, stored := range []feeTuple{{900, 180}, {0, 180}} {
		wantFate(t, lost, stored, new(insertedTuple))
		everywhere[of[insertedTuple]](t, lost, of[feeTuple]{stored})
		everywhere[of[prependedTuple]](t, lost, of[feeTuple]{stored})
		everywhere[of[appendedTuple]](t, fits, of[feeTuple]{stored})
		everywhere[of[defaultingTuple]](t, fits, of[feeTuple]{stored})
	}
}
