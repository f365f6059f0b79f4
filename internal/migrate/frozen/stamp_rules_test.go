package frozen

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// fate saves a value with its stamp, and says how it fares when another release reads it: as fits, added or lost.
// Values from cluster version 8 stay stored for good, so one of those must fare the same.
func fate(t *testing.T, value, into any) (int, error) {
	t.Helper()
	from8, from9, from10 := saved(t, value)
	earlier, why := fateOf(from8, reflect.New(reflect.TypeOf(into).Elem()).Interface())
	later, whyLater := fateOf(from10, reflect.New(reflect.TypeOf(into).Elem()).Interface())
	got, err := fateOf(from9, into)
	if got != later {
		t.Errorf("%#v as a %T fares as %d (%v), but from version 10 as %d (%v)", value, into, got, err, later, whyLater)
	}
	if got != earlier {
		t.Errorf("%#v as a %T fares as %d (%v), but from version 8 as %d (%v)", value, into, got, err, earlier, why)
	}
	return got, err
}

// wantFateFromVersion9 is wantFate for what only the stamp of that version can tell.
func wantFateFromVersion9(t *testing.T, want int, value, into any) {
	t.Helper()
	_, from9, from10 := saved(t, value)
	for i, data := range [][]byte{from9, from10} {
		if got, err := fateOf(data, reflect.New(reflect.TypeOf(into).Elem()).Interface()); got != want {
			t.Errorf("from version %d, %#v as a %T fares as %d, want %d: %v", 9+i, value, into, got, want, err)
		}
	}
}

// saved returns what a node stores of a value at cluster versions 8, 9 and 10.
func saved(t *testing.T, value any) (from8, from9, from10 []byte) {
	t.Helper()
	pointer := reflect.New(reflect.TypeOf(value))
	pointer.Elem().Set(reflect.ValueOf(value))
	data, err := EncodeStateStamped(pointer.Interface())
	if err != nil {
		t.Fatalf("saving %#v: %v", value, err)
	}
	from8 = WithHiddenFields(slices.Clone(data), pointer.Interface(), 8, func() {})
	from10 = WithKinds(WithHiddenFields(slices.Clone(data), pointer.Interface(), 10, func() {}), pointer.Interface())
	from9 = WithHiddenFields(data, pointer.Interface(), 9, func() {})
	booksDays++
	for _, data := range [][]byte{from8, from9, from10} {
		if _, err := checkedFateOf(data, reflect.New(pointer.Type().Elem()).Interface()); err != nil {
			t.Errorf("%T cannot read what it has saved: %v", value, err)
		}
	}
	return from8, from9, from10
}

func fateOf(data []byte, into any) (int, error) {
	err := DecodeState(data, into)
	if _, waits := errors.AsType[*UnknownField](err); waits {
		return added, err
	} else if err != nil {
		return lost, err
	}
	return fits, nil
}

func wantFate(t *testing.T, want int, value, into any) {
	t.Helper()
	if got, err := fate(t, value, into); got != want {
		names := []string{fits: "be read", added: "wait", lost: "fail"}
		t.Errorf("%#v as a %T should %s, and does %s: %v", value, into, names[want], names[got], err)
	}
}

// everywhere is wantFate for a struct by itself, in lists and maps, and behind a marshaler on either side or both.
func everywhere[R, W any](t *testing.T, want int, value W) {
	t.Helper()
	wantFate(t, want, value, new(R))
	wantFate(t, want, of[map[string][]*W]{map[string][]*W{"k": {nil, &value}}}, new(of[map[string][]*R]))
	for _, c := range [][2]any{{own[W]{value}, new(own[R])}, {value, new(own[R])}, {own[W]{value}, new(R)}} {
		if got, err := fate(t, c[0], c[1]); (got == fits) != (want == fits) {
			t.Errorf("%#v as a %T: got %d (%v), want %d", c[0], c[1], got, err, want)
		}
	}
}

// omitting and zeroless are structs whose one field is left out when it is empty, or zero.
type (
	omitting[T any] struct {
		V T `json:",omitempty"`
	}
	zeroless[T any] struct {
		V T `json:",omitzero"`
	}
)

func TestRenameIsSeenThoughBothFieldsAreOmitted(t *testing.T) {
	type allowed struct {
		Allowed bool `json:",omitempty"`
	}
	everywhere[allowed](t, lost, omitting[bool]{})
	everywhere[zeroless[allowed]](t, lost, zeroless[omitting[bool]]{})
	everywhere[omitting[int]](t, lost, struct{ Max *int }{})
}

func TestBugOldHostDropsExplicitNull(t *testing.T) {
	everywhere[struct{}](t, added, zeroless[maybe]{maybe{given: true}})
	everywhere[struct{}](t, added, of[json.RawMessage]{[]byte("null")})
	everywhere[omitting[*int]](t, added, zeroless[maybe]{maybe{given: true}})
	everywhere[struct{}](t, fits, zeroless[maybe]{})
	wantFate(t, fits, of[[]int]{}, new(struct{}))
	wantFate(t, fits, of[*int]{}, new(own[struct{}]))
}

// hiding has a field that only its methods omit.
type hiding[T any] struct{ v T }

func (h hiding[T]) MarshalJSON() ([]byte, error) { return json.Marshal(omitting[T]{h.v}) }

func (h *hiding[T]) UnmarshalJSON(data []byte) error {
	var shown omitting[T]
	err := json.Unmarshal(data, &shown)
	h.v = shown.V
	return err
}

func TestBugOmittedNilIsReadAsZero(t *testing.T) {
	everywhere[of[int]](t, added, omitting[*int]{})
	everywhere[omitting[int]](t, added, omitting[*int]{})
	everywhere[zeroless[of[int]]](t, added, zeroless[of[*int]]{})
	everywhere[omitting[int]](t, lost, of[*int]{})
	everywhere[omitting[int]](t, added, zeroless[maybe]{})
	wantFate(t, added, gobbed[[]of[*int]]{[]of[*int]{{new(5)}, {}}}, new(gobbed[[]of[int]]))
	wantFate(t, fits, gobbed[[]of[*int]]{[]of[*int]{{new(5)}}}, new(gobbed[[]of[int]]))
	wantFate(t, added, hiding[*int]{}, new(hiding[int]))
	wantFate(t, fits, hiding[*int]{new(5)}, new(hiding[int]))
	everywhere[of[int]](t, fits, omitting[*int]{new(0)})
	everywhere[of[[]int]](t, fits, omitting[*[]int]{})
}

func TestBugOldHostErasesExplicitZero(t *testing.T) {
	everywhere[omitting[int]](t, added, omitting[*int]{new(0)})
	everywhere[omitting[bool]](t, added, of[*bool]{new(false)})
	everywhere[zeroless[time.Time]](t, added, omitting[*time.Time]{new(time.Time)})
	everywhere[zeroless[coin]](t, added, omitting[*coin]{new(coin)})
	everywhere[omitting[int]](t, added, zeroless[maybe]{maybe{true, new(0)}})
	everywhere[omitting[int]](t, fits, omitting[*int]{new(1)})
	everywhere[omitting[*int]](t, fits, omitting[int]{})
	everywhere[omitting[int]](t, fits, of[int]{})
}

func TestBugOldHostFillsInAnUnsetField(t *testing.T) {
	everywhere[omitting[time.Time]](t, added, omitting[string]{})
	everywhere[omitting[time.Time]](t, fits, omitting[string]{"2027-03-01T00:00:00Z"})
	everywhere[zeroless[time.Time]](t, fits, omitting[string]{})
	everywhere[of[coin]](t, fits, omitting[int]{})
}

func TestBugBytesMisreadAsRawMessage(t *testing.T) {
	everywhere[of[json.RawMessage]](t, lost, of[[]byte]{[]byte("{}")})
	wantFate(t, lost, of[string]{"a text"}, new(of[json.RawMessage]))
	wantFate(t, lost, of[json.RawMessage]{[]byte(`"HELD"`)}, new(of[[]byte]))
	reread(t, of[[]byte]{[]byte("{}")}, new(of[json.RawMessage]), "raw JSON") // which needs no stamp
	wantFate(t, lost, struct {
		V string `json:",string"`
	}{"a"}, new(of[string]))
	everywhere[of[netip.Addr]](t, fits, of[string]{"10.0.0.1"})
	everywhere[of[json.RawMessage]](t, fits, of[fee]{})
	everywhere[of[of[[]byte]]](t, fits, of[json.RawMessage]{[]byte(`{"V":"HELD"}`)})
}

func TestBugStoredFieldPassesForDerived(t *testing.T) {
	type totalled struct {
		plainLine
		Age   int    `json:"age"`
		Late  bool   `json:"late"`
		Label string `json:"label"`
	}
	wantFate(t, lost, totalled{Age: -79}, new(shownLine))
	wantFate(t, lost, []totalled{{Age: -79}}, new([]shownLine))
	wantFate(t, fits, shownLine{}, new(totalled))
}

func TestBugAddedFieldGets500FromOldHost(t *testing.T) {
	type later struct {
		Cents Dropped `json:",omitzero"`
		Paid  int
	}
	wantFate(t, added, later{Paid: 5}, new(struct{ Cents int }))
	wantFate(t, added, own[later]{later{Paid: 5}}, new(own[struct{ Cents int }]))
}

func TestOrdinaryChangesAreRead(t *testing.T) {
	type (
		Fee   fee
		grown struct {
			Fee
			Paid int `json:",omitzero"`
		}
		faxless struct {
			Cents Dropped `json:",omitzero"`
			Note  string  `json:"note,omitempty"`
		}
	)
	everywhere[grown](t, fits, fee{9, "n"})
	everywhere[fee](t, fits, grown{Fee: Fee{Cents: 9}})
	everywhere[fee](t, added, grown{Paid: 5})
	everywhere[faxless](t, fits, fee{Cents: 9})
	everywhere[fee](t, fits, faxless{})
	everywhere[of[float64]](t, fits, of[int8]{7})
	everywhere[of[*int]](t, fits, of[int]{})
	everywhere[of[*link]](t, fits, of[link]{*chain(5)})
	everywhere[of[fee]](t, fits, of[map[string]int]{map[string]int{"Cents": 9}})
	wantFate(t, fits, ticking[dueLine]{[]dueLine{{"a", 9}}}, new(ticking[paidLine]))
}

// The reading of a state must not take much longer once its members from the clock have changed. Probes are what is dear.
func TestBugLargeStateWithClockMemberStopsLater(t *testing.T) {
	const lines = 10_000
	list := make([]countedLine, lines)
	for _, value := range []any{list, own[[]countedLine]{list}} {
		data, err := EncodeStamped(value)
		booksDays++
		lineReads = 0
		wantError(t, "a day later", errors.Join(err, Decode(data, reflect.New(reflect.TypeOf(value)).Interface())), "")
		if lineReads > 4*lines {
			t.Errorf("in a %T, %d lines were decoded %d times", value, lines, lineReads)
		}
	}
}

func TestBugSmallMapWithClockMemberStopsActor(t *testing.T) {
	lines := map[string]countedLine{}
	for i := range 50 {
		lines[fmt.Sprint(i)] = countedLine{}
	}
	data, err := Encode(own[map[string]countedLine]{lines})
	booksDays++
	lineReads = 0
	wantError(t, "a day later", errors.Join(err, Decode(data, new(own[map[string]countedLine]))), "")
	if lineReads > 100*len(lines) {
		t.Errorf("%d lines were decoded %d times", len(lines), lineReads)
	}
}

// countedLine hides its value, so that its writer cannot tell that its age is derived.
type countedLine struct{ cents, due int }

var lineReads int

func (l countedLine) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]int{"Amount": l.cents, "Day": l.due, "Age": booksDays - l.due})
}

func (l *countedLine) UnmarshalJSON(data []byte) error {
	var stored struct{ Amount, Day int }
	err := json.Unmarshal(data, &stored)
	*l, lineReads = countedLine{stored.Amount, stored.Day}, lineReads+1
	return err
}

func TestBugOldHostErasesLibraryValueInGob(t *testing.T) {
	type paid[T any] struct {
		Cents int
		Paid  T
	}
	wantFate(t, added, gobbed[paid[big.Int]]{paid[big.Int]{9, *big.NewInt(5)}}, new(gobbed[fee]))
	wantFate(t, added, gobbed[[]paid[netip.Addr]]{[]paid[netip.Addr]{{9, netip.IPv6Loopback()}}}, new(gobbed[[]fee]))
	wantFate(t, added, gobbed[paid[coin]]{paid[coin]{9, coin{5}}}, new(gobbed[fee]))
	wantFate(t, fits, gobbed[paid[big.Int]]{paid[big.Int]{Cents: 9}}, new(gobbed[fee]))
}

// comparing is a binary state with a method Equal.
type comparing[T comparable] struct{ gobbed[T] }

func (c comparing[T]) Equal(other comparing[T]) bool { return c == other }

func TestBugBinaryStateWithEqualLosesNewField(t *testing.T) {
	wantFate(t, added, comparing[paidLine]{gobbed[paidLine]{paidLine{"a", 9, 5}}}, new(comparing[dueLine]))
	wantFate(t, fits, comparing[paidLine]{gobbed[paidLine]{paidLine{"a", 9, 0}}}, new(comparing[dueLine]))
	wantFate(t, fits, comparing[dueLine]{gobbed[dueLine]{dueLine{"a", 9}}}, new(comparing[paidLine]))
}

func TestJSONIsNotTakenForABinaryForm(t *testing.T) {
	wantFate(t, lost, struct{ B byte }{7}, new(firstByte))
}

// Stored values depend on these bytes.
func TestStampsNeverChange(t *testing.T) {
	type all struct {
		Flag   bool `json:"f,omitempty"`
		Number int  `json:",string"`
		Bytes  []byte
		At     time.Time
		Raw    map[string][]json.RawMessage
		Any    any
		Fax    Dropped `json:",omitzero"`
		Link   link
		Own    own[string]
	}
	value := all{Raw: map[string][]json.RawMessage{"k": {nil, []byte(`[ "&"]`)}}}
	data, err := EncodeStamped(value)
	bare, _ := json.Marshal(value)
	const want = "490c09096601344e756d62657202022842797465730410417405185261770b180a000618416e79071946617808204c696e6b0c01204e657874090d03184f776e3c013268696464656e231e002838d456a9b4a59e0b01000120010601260200003a4bb50edebb6e7d0000000069ff6b6802"
	if got := hex.EncodeToString(data[len(app.Unstamped(data)):]); err != nil || got != want || string(app.Unmarked(data)) != string(bare) {
		t.Errorf("got %s after %s, %v", got, app.Unmarked(data), err)
	}
}

// A damaged stamp may be refused, but must not panic or hang its reader.
func FuzzStamp(f *testing.F) {
	data, _ := EncodeStamped(of[[]own[map[string]*plain]]{})
	f.Add(ShapeIn(data), editsFor([]byte("null"), []byte(" null")), make([]byte, digestEntry))
	f.Add([]byte{byte(kindPointer), byte(kindEarlier), 0}, []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, shape, originals, occupied []byte) {
		data := stamp{shape, originals, occupied, occupied, occupied, occupied, occupied, occupied, occupied, occupied, occupied, occupied, occupied}.on([]byte(`{"V":[{"k":{"Fee":{"Cents":1,"x":null}}}]}`))
		types := []reflect.Type{reflect.TypeFor[of[[]own[map[string]*plain]]](), reflect.TypeFor[of[json.RawMessage]]()}
		for _, t := range types {
			_, _ = Decode(data, reflect.New(t).Interface()), Covers(t, shape)
		}
		_, _ = Writers(data, types), checkOccupied(reflect.TypeFor[packed](), sightOf(reflect.TypeFor[packed]()), occupied)
	})
}

// A stamp only adds reasons to refuse: never for its own writer, and whatever it lets through is read as it would be without.
func TestGeneratedValuesWithStamps(t *testing.T) {
	eachSaved(t, func(value any, bare []byte, next reflect.Type) error {
		data, err := EncodeStamped(value)
		back := reflect.New(reflect.TypeOf(value).Elem()).Interface()
		if err = errors.Join(err, Decode(data, back)); err != nil || !Equal(value, back) || Check(next) != nil {
			return errors.Join(err, (&comparison{exact: true}).check(reflect.ValueOf(value).Elem(), reflect.ValueOf(back).Elem()))
		}
		with, without := reflect.New(next).Interface(), reflect.New(next).Interface()
		if Decode(data, with) == nil && (Decode(bare, without) != nil || !Equal(with, without)) {
			return fmt.Errorf("only its stamp lets a %v read it so", next)
		}
		return nil
	})
}
