package values

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

type (
	of[T any]       struct{ V T }
	omitting[T any] struct {
		V T `json:",omitempty"`
	}
	omittingZero[T any] struct {
		V T `json:",omitzero"`
	}
	two[T, U any] struct {
		V T
		W U
	}
	More      struct{ W int }
	embedding struct {
		V int
		More
	}
	pointing struct {
		V int
		*More
	}
)

// stage is a lenient enum: it takes a name that it does not know for its first.
type stage int

var stages = []string{"booked", "loaded", "landed"}

func (s stage) MarshalText() ([]byte, error) { return []byte(stages[s]), nil }
func (s *stage) UnmarshalText(text []byte) error {
	*s = stage(max(0, slices.Index(stages, string(text))))
	return nil
}

// port is a string that reads itself.
type port string

func (p *port) UnmarshalText(text []byte) error {
	*p = port(strings.ToUpper(string(text)))
	return nil
}

func codecOf(t testing.TB, value any, earlier ...any) *Codec {
	t.Helper()
	var types []reflect.Type
	for _, e := range earlier {
		types = append(types, reflect.TypeOf(e))
	}
	c, err := For(reflect.TypeOf(value), types...)
	if len(earlier) == 0 {
		c, err = ForState(reflect.TypeOf(value))
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func pointerTo(value any) any { return withAddress(reflect.ValueOf(value)).Addr().Interface() }

func save(t testing.TB, value any, earlier ...any) []byte {
	t.Helper()
	data, err := codecOf(t, value, earlier...).Encode(nil, pointerTo(value))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// load reads a value as the type of another.
func load(t testing.TB, data []byte, like any) (any, error) {
	t.Helper()
	read := reflect.New(reflect.TypeOf(like))
	err := codecOf(t, like).Decode(data, 0, read.Interface())
	return read.Elem().Interface(), err
}

// The verdicts on a deploy, and on a value.
const (
	admitted, warned, refused = "admitted", "warned", "refused"
	reads, waits              = true, false
)

func deploy(t testing.TB, wrote, reader any) string {
	t.Helper()
	misfits, err := Compare(codecOf(t, wrote).Schema(), codecOf(t, reader).Schema())
	switch {
	case err != nil:
		t.Fatal(err)
	case slices.ContainsFunc(misfits, func(m Misfit) bool { return m.Refused }):
		return refused
	case len(misfits) > 0:
		return warned
	}
	return admitted
}

// change is a value that one release wrote, and what another makes of it. If it waits, only the type of that counts.
type change struct {
	name        string
	wrote, want any
	deploy      string
	reads       bool
}

func (c change) check(t *testing.T) {
	t.Helper()
	if got := deploy(t, c.wrote, c.want); got != c.deploy {
		t.Errorf("%s: the deploy is %s, want %s", c.name, got, c.deploy)
	}
	got, err := load(t, save(t, c.wrote), c.want)
	if c.reads && (err != nil || !reflect.DeepEqual(got, c.want)) || !c.reads && !errors.As(err, new(Misfit)) {
		t.Errorf("%s: %+v is read as %+v, %v", c.name, c.wrote, got, err)
	}
}

func TestTable(t *testing.T) {
	type (
		swapped struct{ W, V int }
		renamed struct{ U int }
		tagged  struct {
			U int `json:"u" store:"V"`
		}
		status uint8
	)
	for _, c := range []change{
		{"a new field", of[int]{1}, two[int, *int]{V: 1}, admitted, reads},
		{"another order", two[int, int]{1, 2}, swapped{2, 1}, admitted, reads},
		{"a dropped field", two[int, []string]{1, []string{"a"}}, two[int, Dropped]{V: 1}, admitted, reads},
		{"a field that is no longer dropped", two[int, Dropped]{V: 1}, two[int, string]{V: 1}, admitted, reads},
		{"a dropped field that is gone", two[Dropped, int]{W: 1}, More{1}, admitted, reads},
		{"a rename under a tag", of[int]{1}, tagged{1}, admitted, reads},
		{"a field that is embedded", two[int, int]{1, 2}, embedding{1, More{2}}, admitted, reads},
		{"a field that is embedded by pointer", two[int, int]{1, 2}, pointing{1, &More{2}}, admitted, reads},
		{"a field that was embedded by pointer", pointing{1, &More{}}, two[int, int]{V: 1}, refused, reads},
		{"the same, and nil", pointing{V: 1}, two[int, int]{}, refused, waits},

		{"a wider integer", of[int32]{-7}, of[int64]{-7}, admitted, reads},
		{"wider bytes", of[[]status]{[]status{1, 255}}, of[[]int]{[]int{1, 255}}, admitted, reads},
		{"a narrower integer", of[int64]{127}, of[int8]{127}, warned, reads},
		{"the same, and too large", of[int64]{128}, of[int8]{}, warned, waits},
		{"a narrower unsigned", of[uint64]{256}, of[uint8]{}, warned, waits},
		{"a negative as unsigned", of[int8]{-1}, of[uint64]{}, warned, waits},
		{"the largest unsigned as signed", of[uint64]{math.MaxUint64}, of[int64]{}, warned, waits},
		{"an integer as a float", of[int32]{123456790}, of[float64]{123456790}, admitted, reads},
		{"an integer that a float would round", of[int]{123456790}, of[float32]{}, warned, waits},
		{"a whole float as an integer", of[float64]{9}, of[int]{9}, warned, reads},
		{"a fraction as an integer", of[float64]{9.5}, of[int]{}, warned, waits},
		{"a wider float keeps its digits", of[float32]{0.1}, of[float64]{0.1}, admitted, reads},
		{"and so goes back", of[float64]{0.1}, of[float32]{0.1}, warned, reads},
		{"a float that would be rounded", of[float64]{math.Pi}, of[float32]{}, warned, waits},
		{"a map's narrower keys", of[map[int]bool]{map[int]bool{1: true, 257: true}}, of[map[int8]bool]{}, warned, waits},

		{"a new pointer", of[int]{}, of[*int]{new(0)}, admitted, reads},
		{"a new pointer for an omitted 0", omitting[int]{}, omitting[*int]{}, admitted, reads},
		{"new pointers in an absent array", of[[2]int]{}, of[[2]*int]{[2]*int{new(0), new(0)}}, admitted, reads},
		{"a lost pointer", of[*int]{new(0)}, of[int]{}, refused, reads},
		{"a lost pointer that is nil", omitting[*int]{}, of[int]{}, refused, waits},
		{"the same, deep in a zero", of[of[[2]*int]]{}, of[of[[2]int]]{}, refused, waits},
		{"a lost pointer to a zero that is now omitted", of[*int]{new(0)}, omitting[int]{}, refused, waits},
		{"the same, once a pointer within it is lost too", of[*of[*int]]{&of[*int]{new(0)}}, omittingZero[of[int]]{}, refused, waits},

		{"a lost field", two[int, int]{1, 2}, of[int]{}, refused, waits},
		{"a lost field that is zero", two[int, stage]{V: 1}, of[int]{1}, refused, reads},
		{"a lost field that points to zero", two[int, *int]{1, new(0)}, of[int]{}, refused, waits},
		{"a lost list that is nil", two[int, []int]{V: 1}, of[int]{1}, refused, reads},
		{"a lost list that is empty", two[int, []int]{1, []int{}}, of[int]{}, refused, waits},
		{"a lost map that is empty, within a struct", two[int, of[map[int]int]]{1, of[map[int]int]{map[int]int{}}}, of[int]{}, refused, waits},
		{"a new pointer for an empty list", omittingZero[[]int]{[]int{}}, omittingZero[*[]int]{&[]int{}}, admitted, reads},
		{"a lost pointer to one", omittingZero[*[]int]{&[]int{}}, omittingZero[[]int]{[]int{}}, refused, reads},
		{"the same, and it would be omitted", omitting[*[]int]{&[]int{}}, omitting[[]int]{}, refused, waits},
		{"a lost field in a map", of[map[string]two[int, int]]{map[string]two[int, int]{"a": {1, 2}}}, of[map[string]of[int]]{}, refused, waits},
		{"a rename, even of a zero", of[int]{}, renamed{}, refused, waits},

		{"text as bytes", of[string]{"HELD"}, of[[]byte]{}, refused, waits},
		{"empty bytes as raw JSON", of[[]byte]{[]byte{}}, of[json.RawMessage]{}, refused, waits},
		{"a word as bytes", of[stage]{1}, of[[]byte]{}, refused, waits},
		{"a word as its number", of[stage]{1}, of[int]{}, refused, waits},
		{"a list as an array", of[[]int]{[]int{7}}, of[[3]int]{}, refused, waits},
		{"a longer array", of[[2]int]{}, of[[3]int]{}, refused, waits},
		{"a word as another", of[netip.Addr]{netip.MustParseAddr("10.1.2.3")}, of[stage]{}, admitted, waits},
		{"a string that gains methods", of[string]{"OSL"}, of[port]{"OSL"}, admitted, reads},
		{"the same, and they would change it", of[string]{"osl"}, of[port]{}, admitted, waits},
		{"a string that loses them", of[port]{"OSL"}, of[string]{"OSL"}, admitted, reads},
	} {
		c.check(t)
	}
}

type everything struct {
	Flag    bool
	Small   int8
	Large   uint64
	Floats  []float64
	Single  float32
	Text    string
	Bytes   []byte
	Empty   []int
	None    [0]int
	Digits  json.Number
	Raw     json.RawMessage
	At      time.Time
	Any     any
	Stage   stage
	Total   *big.Int
	Rate    *big.Float
	Set     map[stage]struct{}
	Grid    [2][2]uint16
	Twice   **int
	Next    *everything
	Nothing []struct{}
	*More
}

func anything() everything {
	return everything{
		Flag: true, Small: -128, Large: math.MaxUint64, Floats: []float64{0, 12.5, -0.001, math.Pi, 1e300, 5e-324}, Single: 0.1, Text: "Århus", Bytes: []byte{0, 255},
		Empty: []int{}, Digits: "1e3", Raw: []byte(`{"to": "a & b"}`), At: time.Unix(1.8e9, 7).In(time.FixedZone("", 5*3600+13*60)),
		Any: map[string]any{"a": []any{1.0, nil, "b"}}, Stage: 2, Total: big.NewInt(-1e15), Rate: big.NewFloat(1.5).SetMode(big.ToZero),
		Set: map[stage]struct{}{0: {}, 1: {}}, Grid: [2][2]uint16{{0, 1}}, Twice: new(*int), Next: &everything{}, Nothing: make([]struct{}, 3), More: &More{},
	}
}

func TestEveryKindComesBack(t *testing.T) {
	for _, value := range []everything{{}, anything()} {
		data := save(t, value)
		if got, err := load(t, data, value); err != nil || !reflect.DeepEqual(got, value) {
			t.Errorf("%+v is read as %+v, %v", value, got, err)
		}
		// By way of the stored schema, and not as the reader's own.
		if got, err := load(t, save(t, of[everything]{value}), two[everything, int]{}); err != nil || !reflect.DeepEqual(got, two[everything, int]{V: value}) {
			t.Errorf("%+v is read as %+v, %v", value, got, err)
		}
		if again := save(t, value); !slices.Equal(again, data) {
			t.Error("an unchanged value has other bytes")
		}
	}
}

func TestEmptyListUnderOmitemptyComesBackNil(t *testing.T) {
	change{"a list", omitting[[]int]{[]int{}}, omitting[[]int]{}, admitted, reads}.check(t)
	change{"a map", omitting[map[int]int]{map[int]int{}}, omitting[map[int]int]{}, admitted, reads}.check(t)
	change{"raw JSON", omitting[json.RawMessage]{[]byte{}}, omitting[json.RawMessage]{}, admitted, reads}.check(t)
}

func TestEnumIsReadByItsName(t *testing.T) {
	defer func(was []string) { stages = was }(stages)
	first, last := save(t, omitting[stage]{0}), save(t, of[stage]{2})
	stages = []string{"loaded", "booked"}
	if got, err := load(t, first, omitting[stage]{}); err != nil || got != (omitting[stage]{1}) {
		t.Errorf("a zero that has been renumbered is read as %v, %v", got, err)
	}
	if got, err := load(t, last, of[stage]{}); !errors.As(err, new(Misfit)) {
		t.Errorf("a name that is gone is read as %v, %v", got, err)
	}
	stages = []string{"loaded", "landed"}
	if got, err := load(t, first, omitting[stage]{}); !errors.As(err, new(Misfit)) {
		t.Errorf("a zero whose name is gone is read as %v, %v", got, err)
	}
}

func TestUnexportedStructThatIsEmbeddedUnderANameIsStored(t *testing.T) {
	type (
		audit struct{ By string }
		order struct {
			audit `json:"audit"`
		}
	)
	change{"it", order{audit{"ada"}}, order{audit{"ada"}}, admitted, reads}.check(t)
}

// Its zero is all that shows the pointer not to be nil, for all that the reader knows.
func TestFieldAddedBehindAnEmbeddedPointerWaitsOnAnOldHost(t *testing.T) {
	change{"nil", pointing{V: 1}, of[int]{1}, refused, reads}.check(t)
	change{"not nil", pointing{1, &More{}}, of[int]{}, refused, waits}.check(t)
}

func TestSchemaDoesNotDependOnGoTypes(t *testing.T) {
	type same struct{ V int }
	if a, b := codecOf(t, two[of[int], of[int]]{}).Schema(), codecOf(t, two[same, of[int]]{}).Schema(); !slices.Equal(a, b) {
		t.Errorf("%q, %q", a, b)
	}
	type tree struct {
		Kids  []tree `json:"kids,omitempty"`
		Ports map[port]*int8
	}
	if got, want := Describe(codecOf(t, tree{}, of[bool]{}).Schema()), "{kids? [](as the whole), Ports map[string with marshalers]*int8}, converted from {V bool}"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// rank counts from 1, and its marshaler expects no 0.
type rank int

func (r rank) MarshalText() ([]byte, error) { return []byte(stages[r-1]), nil }
func (r *rank) UnmarshalText(text []byte) error {
	*r = rank(1 + slices.Index(stages, string(text)))
	return nil
}

func TestZeroThatHasNoTextIsSaved(t *testing.T) {
	change{"an enum", two[rank, rank]{W: 2}, two[rank, rank]{W: 2}, admitted, reads}.check(t)
}

// tier has no text for a number whose name is "-".
type tier int

var tiers []string

func (t tier) MarshalText() ([]byte, error) {
	if tiers[t] == "-" {
		return nil, errors.New("no such tier")
	}
	return []byte(tiers[t]), nil
}

func (t *tier) UnmarshalText(text []byte) error {
	*t = tier(slices.Index(tiers, string(text)))
	return nil
}

func TestZeroThatHadNoTextIsNotGivenAName(t *testing.T) {
	type wrapper struct{ tier }
	for _, unset := range []any{tier(0), omitting[tier]{}, of[of[[2]tier]]{}, of[*tier]{new(tier)}, []of[tier]{{}}, of[wrapper]{}} {
		tiers = []string{"-", "gold", "iron"}
		data := save(t, unset)
		for zero, want := range map[string]bool{"-": reads, "": reads, "gold": waits} {
			tiers = []string{zero, "iron"}
			if _, err := load(t, data, unset); want == reads && err != nil || want == waits && !errors.As(err, new(Misfit)) {
				t.Errorf("an unset %T, where 0 is now %q: got the error %v", unset, zero, err)
			}
		}
	}
}

func TestZeroThatHadNoTextTakesOnlyTheNameThatMeansUnset(t *testing.T) {
	type priority struct{ tier }
	DeclareUnsetName(reflect.TypeFor[priority](), "unspecified")
	tiers = []string{"-", "gold"}
	data := save(t, of[priority]{})
	for zero, want := range map[string]bool{"unspecified": reads, "gold": waits} {
		tiers = []string{zero, "iron"}
		if _, err := load(t, data, of[priority]{}); want == reads && err != nil || want == waits && !errors.As(err, new(Misfit)) {
			t.Errorf("where 0 is now %q: got the error %v", zero, err)
		}
	}
}

func TestConvertedValueWaitsForAReleaseFromBeforeItsConversion(t *testing.T) {
	type twin of[int]
	for _, c := range []struct {
		name         string
		from, reader any // the writer converts from the first to an of[int]
		want         bool
	}{
		{"a pointer was lost", of[*int]{}, of[*int]{}, waits},
		{"a unit was folded in", two[int, string]{}, two[int, string]{}, waits},
		{"only the methods differ", twin{}, twin{}, waits},
		{"a still earlier release", two[*int, bool]{}, of[*int]{}, waits},
		{"the conversion has been deleted", of[*int]{}, of[int]{}, reads},
		{"and a field added", of[*int]{}, two[int, bool]{}, reads},
		{"or dropped", of[*int]{}, of[Dropped]{}, reads},
	} {
		_, err := load(t, save(t, of[int]{-1}, c.from), c.reader)
		misfits, _ := Compare(codecOf(t, of[int]{}, c.from).Schema(), codecOf(t, c.reader).Schema())
		if (err == nil) != c.want || (misfits == nil) != c.want || err != nil && !errors.As(err, new(Misfit)) {
			t.Errorf("%s: got the error %v, and for the gate %v", c.name, err, misfits)
		}
	}
}

func TestChoiceAmongForms(t *testing.T) {
	type (
		bare  struct{ V int }
		cents two[int, int]
		fee   struct{ V, Fee int }
		twin  fee
	)
	blind := func(value any) []byte {
		c, _ := ForUnknownReader(reflect.TypeOf(value))
		data, _ := c.Encode(nil, pointerTo(value))
		return data
	}
	for _, c := range []struct {
		name    string
		data    []byte
		earlier []any // of a fee
		want    []int
	}{
		{"the present type", save(t, fee{}, cents{}), []any{cents{}}, []int{0}},
		{"an earlier one", save(t, cents{}), []any{cents{}}, []int{1}},
		{"from before either field", save(t, bare{}), []any{cents{}}, []int{1}},
		{"from between the two", save(t, bare{}, cents{}), []any{cents{}}, []int{0}},
		{"from a writer that could not say which", blind(bare{}), []any{cents{}}, []int{1, 0}},
		{"the same, with a conversion of its own", blind(bare{}), []any{cents{}, bare{}}, []int{2}},
		{"from a later release", save(t, struct{ V, W, Fee int }{}), []any{cents{}}, []int{0}},
		{"from before a twin", save(t, twin{}), []any{twin{}}, []int{1}},
		{"from after it", save(t, fee{}, twin{}), []any{twin{}}, []int{0}},
		{"from either", blind(fee{}), []any{twin{}}, []int{1, 0}},
	} {
		if got, err := codecOf(t, fee{}, c.earlier...).Forms(c.data); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, %v, want %v", c.name, got, err, c.want)
		}
	}
}

// Values and receipts outlive the code, so these bytes must never change.
func TestStoredFormIsPinned(t *testing.T) {
	value := fuzzed{All: anything(), Events: []event{scan{new(1)}, &hold{"toll"}}, Sealed: wrapped[int]{7}, Names: [2]port{"OSL"}}
	c := codecOf(t, value, of[int]{})
	data, err := c.Encode([]byte("{}"), &value)
	digest, _ := c.Digest(&value)
	pinned, _ := os.ReadFile("testdata/pinned.txt")
	if got := fmt.Sprintf("%x\n%x\n%x\n", data, ID(c.Schema()), digest); err != nil || got != string(pinned) {
		t.Errorf("the value, its schema's id and its digest are\n%s%v", got, err)
	}
}

func TestRecursiveTypesAreReadThroughTheirStoredSchemas(t *testing.T) {
	type (
		deed   struct{ Then *deed }
		mail   deed // just like a type within it
		forest []forest
		wood   forest
		ports  map[string]ports
		knot   struct {
			Deed deed
			Mail *mail
			Self []knot
			Wood wood
		}
	)
	then := &deed{&deed{}}
	for _, value := range []any{mail{then}, wood{{nil}, {}}, ports{"a": {"b": nil}}, knot{deed{then}, &mail{then}, []knot{{Mail: &mail{}}}, wood{nil}}} {
		// A reader that has a conversion has another schema, and so parses the writer's.
		read := reflect.New(reflect.TypeOf(value))
		if err := codecOf(t, value, of[bool]{}).Decode(save(t, value), 0, read.Interface()); err != nil || !reflect.DeepEqual(read.Elem().Interface(), value) {
			t.Errorf("%+v is read as %+v, %v", value, read.Elem(), err)
		} else if misfits, err := Compare(codecOf(t, value).Schema(), codecOf(t, value).Schema()); err != nil || misfits != nil {
			t.Errorf("%T cannot follow itself: %v, %v", value, misfits, err)
		}
	}
	change{"a new field", of[mail]{mail{then}}, two[deed, int]{V: deed{then}}, admitted, reads}.check(t)
}

func TestOmittedZeroBehindAnEmbeddedPointerIsNoValue(t *testing.T) {
	type (
		Terms      omitting[int]
		LaterTerms omitting[*int]
		card       struct{ *Terms }
		laterCard  struct{ *LaterTerms }
	)
	for _, c := range []change{
		{"as it is", card{&Terms{}}, card{&Terms{}}, admitted, reads},
		{"an omitted 0", card{&Terms{}}, laterCard{&LaterTerms{}}, admitted, reads},
		{"a number", card{&Terms{7}}, laterCard{&LaterTerms{new(7)}}, admitted, reads},
		{"no terms", card{}, laterCard{}, admitted, reads},
		{"an omitted 0 that is no longer embedded", card{&Terms{}}, LaterTerms{}, admitted, reads},
		{"a given 0 that is now embedded", LaterTerms{new(0)}, laterCard{&LaterTerms{new(0)}}, admitted, reads},
		{"a given 0 on an old host", laterCard{&LaterTerms{new(0)}}, card{}, refused, waits},
	} {
		c.check(t)
	}
}

// No comparison by == tells the two zeros apart.
func TestAZeroKeepsItsSign(t *testing.T) {
	minus := math.Copysign(0, -1)
	for _, c := range []change{
		{"a lost field", two[int, float64]{1, minus}, of[int]{}, refused, waits},
		{"a lost field that omits its zero", two[int, omitting[float32]]{1, omitting[float32]{float32(minus)}}, of[int]{}, refused, waits},
		{"a lost array", two[int, [2]float64]{1, [2]float64{0, minus}}, of[int]{}, refused, waits},
		{"a lost field that is 0", two[int, [2]float64]{V: 1}, of[int]{1}, refused, reads},
	} {
		c.check(t)
	}
	if got, err := load(t, save(t, of[float64]{minus}), of[float32]{}); err != nil || fmt.Sprint(got) != "{-0}" {
		t.Errorf("a narrower float reads it as %v, %v", got, err)
	}
	if got, err := load(t, save(t, of[float32]{float32(minus)}), of[float64]{}); err != nil || fmt.Sprint(got) != "{-0}" {
		t.Errorf("a wider float reads it as %v, %v", got, err)
	}
}
