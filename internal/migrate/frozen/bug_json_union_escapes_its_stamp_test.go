package frozen

import (
	"encoding/json"
	"testing"
)

// A ledgerEntry has JSON methods around an interface. The test says which kind it reads.
type ledgerEntry struct{ Event any }

var readEvent func(data []byte) (any, error)

func (e ledgerEntry) MarshalJSON() ([]byte, error) { return json.Marshal(of[any]{e.Event}) }

func (e *ledgerEntry) UnmarshalJSON(data []byte) (err error) {
	var outer of[json.RawMessage]
	if err = json.Unmarshal(data, &outer); err == nil {
		e.Event, err = readEvent(outer.V)
	}
	return err
}

func readsEventsAs[K any]() {
	readEvent = func(data []byte) (any, error) {
		var kind K
		err := json.Unmarshal(data, &kind)
		return kind, err
	}
}

// fateOfKind saves a list of one kind at cluster version 10, and reads it as another.
func fateOfKind[R, W any](t *testing.T, kinds ...W) int {
	t.Helper()
	got, _ := fateOf(savedToBeReadAs[R](t, kinds...), new(of[[]ledgerEntry]))
	return got
}

// savedToBeReadAs returns that list, and has the entries read as the other kind from then on.
func savedToBeReadAs[R, W any](t *testing.T, kinds ...W) []byte {
	t.Helper()
	var entries of[[]ledgerEntry]
	for _, kind := range kinds {
		entries.V = append(entries.V, ledgerEntry{kind})
	}
	readsEventsAs[W]()
	data, err := EncodeStamped(entries)
	wantError(t, "saving", err, "")
	data = WithKinds(data, entries)
	wantError(t, "its writer", Decode(data, new(of[[]ledgerEntry])), "")
	readsEventsAs[R]()
	return data
}

// A carriage is by sea if it is 0, and a laterCarriage by air.
type (
	carriage      int
	laterCarriage int
)

func (c carriage) MarshalText() ([]byte, error)      { return []byte([]string{"sea", "air"}[c]), nil }
func (c laterCarriage) MarshalText() ([]byte, error) { return carriage(1 - c).MarshalText() }

func (c *carriage) UnmarshalText(text []byte) error {
	*c = map[string]carriage{"air": 1}[string(text)]
	return nil
}

func (c *laterCarriage) UnmarshalText(text []byte) error {
	*c = map[string]laterCarriage{"sea": 1}[string(text)]
	return nil
}

func TestBugJSONUnionEscapesItsStamp(t *testing.T) {
	want := func(what string, got, want int) {
		t.Helper()
		if got != want {
			t.Errorf("%s fares as %d, want %d", what, got, want)
		}
	}
	type charge struct {
		Rate int      `json:",omitempty"`
		By   carriage `json:",omitempty"`
	}
	type earlier = charge
	{
		type charge struct { // of the same name, as in the next release
			Rate *int     `json:",omitempty"`
			By   carriage `json:",omitempty"`
		}
		want("a pointer to zero", fateOfKind[earlier](t, charge{Rate: new(3)}, charge{Rate: new(0)}), added)
		want("any other pointer", fateOfKind[earlier](t, charge{Rate: new(3)}), fits)
		want("a nil", fateOfKind[earlier](t, charge{Rate: new(3)}, charge{}), added)
		want("a new pointer", fateOfKind[charge](t, earlier{Rate: 3}, earlier{}), fits)
	}
	{
		type charge struct {
			Rate int           `json:",omitempty"`
			By   laterCarriage `json:",omitempty"`
		}
		want("an omitted enum", fateOfKind[charge](t, earlier{}), added)
	}
}
