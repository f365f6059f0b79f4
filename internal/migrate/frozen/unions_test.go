package frozen

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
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

// coded is of very many kinds, and one of them has no cents.
type coded struct {
	Kind  int `json:"kind"`
	Cents int `json:"cents,omitempty"`
}

func (c *coded) UnmarshalJSON(data []byte) error {
	type plain coded
	var head struct{ Kind int }
	if err := json.Unmarshal(data, &head); err != nil || head.Kind == 999 {
		c.Kind = head.Kind
		return err
	}
	return json.Unmarshal(data, (*plain)(c))
}

// A member that has had many values may still name the kind of its element.
func TestBugManyKindsHideAField(t *testing.T) {
	stored := "[" + numbered(`{"kind":%d,"cents":0}`, 128) + `,{"kind":999,"cents":0}]`
	if Decode([]byte(stored), new(own[[]coded])) == nil {
		t.Error("a zero that a later release stored is dropped")
	}
}

// headed says its kind in an object of its own.
type headed struct {
	Head  struct{ Kind int }
	Cents int `json:"cents,omitempty"`
}

func (h *headed) UnmarshalJSON(data []byte) error {
	type plain headed
	var head struct{ Head struct{ Kind int } }
	if err := json.Unmarshal(data, &head); err != nil || head.Head.Kind == 999 {
		h.Head = head.Head
		return err
	}
	return json.Unmarshal(data, (*plain)(h))
}

// picky takes no note but the empty one and one other, so its elements must be asked about one by one.
type picky struct {
	ID   int
	Note string `json:"note,omitempty"`
}

func (p *picky) UnmarshalJSON(data []byte) error {
	type plain picky
	if err := json.Unmarshal(data, (*plain)(p)); err != nil || p.Note == "" || p.Note == "held" {
		return err
	}
	return errors.New("no such note")
}

func TestNoElementVouchesForAnother(t *testing.T) {
	kinds := numbered(`{"kind":%d,"cents":0}`, 128)
	for _, decode := range []func([]byte, any) error{Decode, DecodeRequest} {
		wantError(t, "many kinds", decode([]byte("["+kinds+"]"), new(own[[]coded])), "")
		wantError(t, "a fee in one more", decode([]byte("["+kinds+`,{"kind":999,"cents":900}]`), new(own[[]coded])), `"cents"`)
		wantError(t, "a kind that lies deeper", decode([]byte(`[{"Head":{"Kind":1},"cents":0},{"Head":{"Kind":999},"cents":0}]`), new(own[[]headed])), `"cents"`)
		wantError(t, "one by one", decode([]byte("["+numbered(`{"ID":%d,"note":""}`, 2000)+"]"), new(own[[]picky])), "")
	}
	large := `{"N":100,"Scan":"` + strings.Repeat("x", 1<<19) + `","Fees":[`
	wantError(t, "a list that cannot be cut down", Decode([]byte(large+numbered(`{"kind":%d,"cents":0}`, 99)+`,{"kind":999,"cents":0}]}`), new(counted[coded])), `"cents"`)
	wantError(t, "an enum that one element has", Decode([]byte(large+numbered(`{"ID":%d,"note":""}`, 99)+`,{"ID":1,"note":"held"}]}`), new(counted[picky])), "")
	wantError(t, "what cannot be checked", Decode([]byte(large+numbered(`{"ID":%d,"note":""}`, 100)+"]}"), new(counted[picky])), "too many to check")
}

// savedKinds returns what a turn stores of some kinds, in place of an old value.
func savedKinds(t *testing.T, old []byte, kinds ...any) []byte {
	t.Helper()
	var entries of[[]ledgerEntry]
	for _, kind := range kinds {
		entries.V = append(entries.V, ledgerEntry{kind})
	}
	data, err := EncodeStamped(entries)
	wantError(t, "saving", err, "")
	return Replacing(old, WithKinds(data, entries), reflect.TypeOf(entries))
}

// One release renames the kind, and a later one takes the pointer off its field.
func TestBugRenamedKindLosesItsNils(t *testing.T) {
	type charge struct {
		Rate *int `json:",omitempty"`
	}
	type levy charge
	readsEventsAs[charge]()
	data := savedKinds(t, nil, charge{})
	readsEventsAs[levy]()
	data = savedKinds(t, data, levy{})
	wantError(t, "its writer", Decode(data, new(of[[]ledgerEntry])), "")
	{
		type levy struct {
			Rate int `json:",omitempty"`
		}
		readsEventsAs[levy]()
	}
	if got, err := fateOf(data, new(of[[]ledgerEntry])); got != added {
		t.Errorf("the nil of a renamed kind fares as %d: %v", got, err)
	}
}

func TestBugUnionIsOnlyPartlyStamped(t *testing.T) {
	type (
		optionalRate struct {
			Rate *int `json:",omitempty"`
		}
		plainRate struct {
			Rate int `json:",omitempty"`
		}
	)
	if got, _ := checkedFateOf(savedToBeReadAs[plainRate](t, optionalRate{}), new(of[[]ledgerEntry])); got == fits {
		t.Error("within a union, a kind that is renamed reads an omitted nil as zero")
	}
}

func TestBugUnionReadsNilAsZero(t *testing.T) {
	type charge struct {
		Rate int `json:",omitempty"`
	}
	type plain = charge
	{
		type charge struct { // of the same name, as in the next release
			Rate *int `json:",omitempty"`
		}
		// turn saves some kinds in place of a stored value, and checks how the release without the pointer then fares.
		turn := func(what string, old []byte, want int, kinds ...any) []byte {
			t.Helper()
			var entries of[[]ledgerEntry]
			for _, kind := range kinds {
				entries.V = append(entries.V, ledgerEntry{kind})
			}
			if _, isPlain := kinds[0].(plain); isPlain {
				readsEventsAs[plain]()
			} else {
				readsEventsAs[charge]()
			}
			data, err := EncodeStamped(entries)
			wantError(t, what, err, "")
			data = Replacing(old, WithKinds(data, entries), reflect.TypeOf(entries))
			wantError(t, what, Decode(data, new(of[[]ledgerEntry])), "")
			readsEventsAs[plain]()
			if got, err := fateOf(data, new(of[[]ledgerEntry])); got != want {
				t.Errorf("%s fares as %d, want %d: %v", what, got, want, err)
			}
			return data
		}
		unset := turn("a nil", nil, added, charge{})
		turn("a nil that is saved again", unset, added, charge{})

		zero := turn("a zero", nil, fits, plain{}, plain{3})
		zero = turn("a former zero", zero, fits, charge{}, charge{new(3)})
		zero = turn("a former zero that is saved again", zero, fits, charge{}, charge{new(3)}, charge{new(4)})
		turn("a new nil beside it", zero, added, charge{}, charge{new(3)}, charge{new(4)}, charge{})
		turn("a nil in place of a value", zero, added, charge{new(3)}, charge{})
	}
}
