package values

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net"
	"net/netip"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// shown has marshalers that must never be called, since it is stored by its fields.
type shown[T any] struct{ V T }

func (shown[T]) MarshalJSON() ([]byte, error) { panic("marshaled") }
func (*shown[T]) UnmarshalJSON([]byte) error  { panic("unmarshaled") }

// undeclared has marshalers, and nothing says what they are for.
type undeclared struct{ V int }

func (*undeclared) UnmarshalJSON([]byte) error { return nil }

// cipher stands for any binary form: it writes its value's JSON backwards.
type cipher[T any] struct{ V T }

func (c cipher[T]) MarshalBinary() ([]byte, error) {
	data, err := json.Marshal(c.V)
	return backwards(data), err
}

func (c *cipher[T]) UnmarshalBinary(data []byte) error { return json.Unmarshal(backwards(data), &c.V) }

func backwards(data []byte) (reversed []byte) {
	for i := range data {
		reversed = append(reversed, data[len(data)-1-i])
	}
	return reversed
}

// wrapped is stored by its JSON methods.
type wrapped[T any] struct{ V T }

func (w wrapped[T]) MarshalJSON() ([]byte, error)     { return json.Marshal([1]T{w.V}) }
func (w *wrapped[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &[1]*T{&w.V}) }

// millis keeps less of a time than it has.
type millis time.Time

func (m millis) MarshalBinary() ([]byte, error) {
	return binary.AppendVarint(nil, time.Time(m).UnixMilli()), nil
}

func (m *millis) UnmarshalBinary(data []byte) error {
	ms, _ := binary.Varint(data)
	*m = millis(time.UnixMilli(ms).UTC())
	return nil
}

// Three releases of a union.
type (
	event        interface{ happen() }
	laterEvent   any
	alteredEvent any

	scan    struct{ Rate *int }
	hold    struct{ Why string }
	bareFee struct{ Rate int }
)

func (scan) happen()    {}
func (*hold) happen()   {}
func (bareFee) happen() {}

// tariffed attaches a table that other goroutines write.
type tariffed struct {
	sync.Mutex
	Lane  string
	paid  int            `store:"paid"`
	rates map[string]int `store:"-"`
	loads int            `store:"-"`
}

var tariff = map[string]int{}

func (*tariffed) UnmarshalJSON([]byte) error { panic("unmarshaled") }
func (b *tariffed) Loaded()                  { b.rates, b.loads = tariff, b.loads+1 }

// container has a method of that name by chance.
type container struct{ Aboard bool }

func (c *container) Loaded() { c.Aboard = true }

func init() {
	ByFields(reflect.TypeFor[shown[int]]())
	ByFields(reflect.TypeFor[*tariffed]())
	ByMethods(reflect.TypeFor[cipher[int]](), "first")
	ByMethods(reflect.TypeFor[wrapped[int]](), "first")
	ByMethods(reflect.TypeFor[millis](), "millis")
	Kinds(reflect.TypeFor[event](), map[string]reflect.Type{"scan": reflect.TypeFor[scan](), "hold": reflect.TypeFor[*hold]()})
	Kinds(reflect.TypeFor[laterEvent](), map[string]reflect.Type{"scan": reflect.TypeFor[*scan](), "hold": reflect.TypeFor[hold](), "box": reflect.TypeFor[*tariffed]()})
	Kinds(reflect.TypeFor[alteredEvent](), map[string]reflect.Type{"scan": reflect.TypeFor[bareFee](), "hold": reflect.TypeFor[Dropped]()})
}

func TestTypesThatNeedNoDeclaration(t *testing.T) {
	type (
		uuid  [16]byte
		plain struct {
			At      time.Time
			For     time.Duration
			ID      uuid
			Total   big.Int
			Share   *big.Rat
			Rate    big.Float
			Peer    netip.Addr
			IP      net.IP
			ByStage map[stage][]byte
			Cache   chan int `json:"-" store:"-"`
		}
	)
	value := plain{At: time.Unix(7, 0).UTC(), For: 1, ID: uuid{1}, Total: *big.NewInt(9), Share: big.NewRat(1, 3), Rate: *big.NewFloat(0.1), IP: net.ParseIP("::1")}
	change{"as it is", value, value, admitted, reads}.check(t)
}

func TestWhatCannotBeSeenThroughDoesNotStart(t *testing.T) {
	type (
		cached struct {
			Sum int `json:"-"`
		}
		unexported struct{ sum int }
		twice      struct {
			A int `store:"n"`
			B int `json:"n"`
		}
		misspelt struct {
			A any `store:",jsno"`
		}
		both     struct{ V int }
		bareSeal struct{ V int }
	)
	ByFields(reflect.TypeFor[both]())
	ByMethods(reflect.TypeFor[both](), "first")
	ByMethods(reflect.TypeFor[bareSeal](), "first")
	for _, c := range []struct {
		value any
		want  string
	}{
		{of[[]undeclared]{}, "values.undeclared, in values.of[[]"},
		{undeclared{}, `actor.ByFields[undeclared]()`},
		{undeclared{}, `actor.ByMethods[undeclared]("form-1")`},
		{undeclared{}, "no defaults"},
		{cached{}, ".Sum is hidden from JSON"},
		{of[map[string]*cached]{}, ".V.Sum is hidden from JSON"},
		{shown[cached]{}, ".V.Sum is hidden from JSON: tag it `store:\"name\"`"},
		{shown[unexported]{unexported{sum: 0}}, ".V.sum is hidden from JSON"},
		{shown[[]any]{}, "actor.Kinds"},
		{of[fmt.Stringer]{}, "actor.Kinds"},
		{of[func()]{}, "cannot be stored"},
		{wrapped[json.RawMessage]{}, "would respell"},
		{twice{}, `stored as "n"`},
		{misspelt{}, `"jsno"`},
		{both{}, "declared in two ways"},
		{bareSeal{}, "has no unmarshaler"},
	} {
		if _, err := ForState(reflect.TypeOf(c.value)); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%T: got %v, want %s", c.value, err, c.want)
		}
	}
}

func TestHiddenFieldOfALibrarysStructCanBeLetGo(t *testing.T) {
	type (
		Resource struct {
			Response string `json:"-"`
		}
		balance struct {
			Resource
			V int
		}
		login struct {
			Cache, Hash string `json:"-"`
		}
	)
	DeclareNotStored(reflect.TypeFor[Resource](), "Response")
	DeclareNotStored(reflect.TypeFor[login](), "Cache")
	fetched := balance{Resource{"200 OK"}, 7}
	change{"by its fields", fetched, balance{V: 7}, admitted, reads}.check(t)
	change{"as if it had no such field", fetched, of[int]{7}, admitted, reads}.check(t)
	change{"beneath marshalers", shown[balance]{fetched}, shown[balance]{balance{V: 7}}, admitted, reads}.check(t)
	change{"by methods", wrapped[balance]{fetched}, wrapped[balance]{balance{V: 7}}, admitted, reads}.check(t)
	if _, err := ForState(reflect.TypeFor[login]()); !strings.Contains(fmt.Sprint(err), `actor.NotStored[values.login]("Hash")`) {
		t.Errorf("for a field that was not named, got %v", err)
	}
}

func TestByFieldsIsJudgedAsAPlainStruct(t *testing.T) {
	type (
		hidden struct {
			v int `store:"V"`
		}
		vouched struct {
			V map[string]any `store:",json"`
		}
	)
	extra := map[string]any{"a": 1.0}
	for _, c := range []change{
		{"gaining marshalers", of[int]{1}, shown[int]{1}, admitted, reads},
		{"hiding a field", shown[of[int]]{of[int]{1}}, shown[hidden]{hidden{1}}, admitted, reads},
		{"losing a hidden field", shown[hidden]{hidden{1}}, shown[struct{}]{}, refused, waits},
		{"an any that a tag vouches for", of[of[map[string]any]]{of[map[string]any]{extra}}, shown[vouched]{vouched{extra}}, admitted, reads},
		{"a lost pointer beneath them", shown[omitting[*int]]{}, shown[omitting[int]]{}, refused, waits},
		{"a float that would round", shown[int]{123456790}, shown[float32]{}, warned, waits},
		{"raw JSON", shown[json.RawMessage]{[]byte(`{"to": "a & b"}`)}, shown[json.RawMessage]{[]byte(`{"to": "a & b"}`)}, admitted, reads},
		{"a state that was ByMethods", cipher[int]{1}, shown[int]{}, refused, waits},
	} {
		c.check(t)
	}
}

func TestByMethodsIsReadOnlyUnderItsNameAndFields(t *testing.T) {
	type (
		second  two[int, int]
		renamed two[int, int]
		cached  struct {
			V     int
			Cache []int `json:"-" store:"-"`
		}
	)
	ByMethods(reflect.TypeFor[wrapped[second]](), "second", "first")
	ByMethods(reflect.TypeFor[wrapped[renamed]](), "other")
	ByMethods(reflect.TypeFor[wrapped[of[int]]](), "first")
	ByMethods(reflect.TypeFor[wrapped[two[int, int]]](), "first")
	for _, c := range []change{
		{"the same", cipher[of[int]]{of[int]{9}}, cipher[of[int]]{of[int]{9}}, admitted, reads},
		{"a field that is not stored", cipher[of[int]]{of[int]{9}}, cipher[cached]{cached{V: 9}}, admitted, reads},
		{"a new field under the old name", cipher[of[int]]{of[int]{9}}, cipher[two[int, int]]{}, refused, waits},
		{"a lost pointer under the old name", cipher[of[*int]]{}, cipher[of[int]]{}, refused, waits},
		{"a new name that lists the old", wrapped[of[int]]{of[int]{9}}, wrapped[second]{second{V: 9}}, admitted, reads},
		{"its rollback", wrapped[second]{}, wrapped[of[int]]{}, refused, waits},
		{"a new name alone", wrapped[two[int, int]]{}, wrapped[renamed]{}, refused, waits},
		{"binary in place of JSON", wrapped[of[int]]{}, cipher[of[int]]{}, refused, waits},
	} {
		c.check(t)
	}
	if data := save(t, cipher[string]{"secret"}); strings.Contains(string(data), "secret") {
		t.Errorf("it is stored in the clear: %q", data)
	}
}

func TestUnion(t *testing.T) {
	for _, c := range []change{
		{"as it is", of[[]event]{[]event{scan{}, nil, &hold{"toll"}}}, of[[]event]{[]event{scan{}, nil, &hold{"toll"}}}, admitted, reads},
		{"with a new kind, and other pointers", of[[]event]{[]event{scan{new(0)}, &hold{}}}, of[[]laterEvent]{[]laterEvent{&scan{new(0)}, hold{}}}, admitted, reads},
		{"a kind that an old host has", of[laterEvent]{hold{"toll"}}, of[event]{&hold{"toll"}}, refused, reads},
		{"one that it lacks", of[laterEvent]{&tariffed{}}, of[event]{}, refused, waits},
		{"a nil within a kind", of[event]{scan{}}, of[alteredEvent]{}, refused, waits},
	} {
		c.check(t)
	}
}

func TestLoadedAttachesWhatIsNotStored(t *testing.T) {
	type yard struct {
		Empty  tariffed
		Some   []*tariffed
		ByName map[string]shown[*tariffed]
		Held   laterEvent
		Plain  container
	}
	// A save must not look into the table, nor into a copy of it.
	stop := make(chan struct{})
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(stop)
	writer.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-stop:
				return
			default:
				tariff[fmt.Sprint(i%100)] = i
			}
		}
	})
	box := &tariffed{Lane: "a", paid: 9, rates: tariff}
	c, read := codecOf(t, yard{}), new(yard)
	data, err := c.Encode(nil, &yard{Some: []*tariffed{box, nil}, ByName: map[string]shown[*tariffed]{"a": {box}}, Held: box})
	if err = errors.Join(err, c.Decode(data, 0, read)); err != nil {
		t.Fatal(err)
	}
	for i, b := range []*tariffed{&read.Empty, read.Some[0], read.ByName["a"].V, read.Held.(*tariffed)} {
		if b.rates == nil || b.loads != 1 || (b.paid == 9) != (i > 0) {
			t.Errorf("%d is loaded %d times, and has paid %d", i, b.loads, b.paid)
		}
	}
	if read.Plain.Aboard {
		t.Error("a method of a type that is not declared was called")
	}
	if _, err := c.Digest(read); err == nil {
		t.Error("a digest passes over what is not stored")
	}
}

// Taxed fills in its rate.
type Taxed struct {
	Net  int
	rate int `store:"-"`
}

func (t *Taxed) Loaded() { t.rate = 20 }

// ownLoader hides the method of the type that it embeds.
type ownLoader struct{ Taxed }

func (*ownLoader) Loaded() {}

func TestEmbeddedTypeIsLoaded(t *testing.T) {
	type (
		line     struct{ Taxed }
		pointing struct{ *Taxed }
		lines    struct {
			Plain     []line
			Deep      struct{ line }
			Some, Nil pointing
			Own       ownLoader
		}
	)
	ByFields(reflect.TypeFor[Taxed]())
	ByFields(reflect.TypeFor[ownLoader]())
	taxed := Taxed{100, 20}
	all := lines{Plain: []line{{taxed}}, Deep: struct{ line }{line{taxed}}, Some: pointing{&taxed}, Own: ownLoader{taxed}}
	change{"in a plain struct", all, all, admitted, reads}.check(t)
	change{"beneath marshalers", shown[lines]{all}, shown[lines]{all}, admitted, reads}.check(t)
}

func TestWhatWouldNotComeBackIsNotSaved(t *testing.T) {
	type (
		chain  struct{ Next *chain }
		loop   *loop
		hollow struct{ *nothing }
		secret struct {
			Hash string `json:"-"`
		}
	)
	ByMethods(reflect.TypeFor[wrapped[secret]](), "first")
	cycle, self, wide := &chain{}, new(loop), []any{}
	cycle.Next, *self = cycle, self
	var deep chain
	for range api.MaxBodyDepth {
		deep = chain{new(deep)}
	}
	for range 60 {
		wide = []any{wide, wide}
	}
	for want, value := range map[string]any{
		"V has NaN":                  of[[]float32]{[]float32{float32(math.NaN())}},
		"not UTF-8":                  of[map[string]int]{map[string]int{"\xff": 1}},
		"no number":                  of[json.Number]{"twelve"},
		"not JSON":                   of[json.RawMessage]{[]byte("{")},
		"Next has a cycle, or nests": deep,
		"100 levels":                 of[json.RawMessage]{[]byte(strings.Repeat("[", 100) + strings.Repeat("]", 100))},
		"whole minutes":              of[time.Time]{time.Unix(0, 0).In(time.FixedZone("", 61))},
		"year":                       of[time.Time]{time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)},
		"not == to it":               of[map[time.Time]int]{map[time.Time]int{time.Unix(0, 0).In(time.FixedZone("CET", 3660)): 1}},
		"holds a int":                of[any]{[]any{7}},
		"which no turn":              of[any]{wide},
		"Next has a cycle":           *cycle,
		"V has a cycle":              of[loop]{*self},
		"just as nil":                hollow{&nothing{}},
		"does not list":              of[event]{bareFee{}},
		"holds a nil":                of[event]{(*hold)(nil)},
		"as it is":                   of[port]{"osl"},
		"Hash would not":             wrapped[secret]{secret{"x"}},
		"keep the instant":           millis(time.Unix(7, 1)),
		"cannot be saved as ":        of[net.IP]{net.IP{10, 1, 2}},
	} {
		if _, err := codecOf(t, value).Encode(nil, pointerTo(value)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%T: got %v, want %q", value, err, want)
		}
	}
}

type nothing struct{}
