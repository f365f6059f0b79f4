package values_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"testing/quick"
	"time"

	oldrand "math/rand"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

func carrying(t *testing.T, state reflect.Type) *values.Codec {
	t.Helper()
	codec, err := values.ForState(state)
	if err != nil {
		t.Fatal(err)
	}
	codec.Carry()
	return codec
}

// turnOf reads a state as a release does for a turn, changes it, and stores it again.
func turnOf(codec *values.Codec, typ reflect.Type, data []byte, change func(reflect.Value)) ([]byte, error) {
	state := reflect.New(typ)
	reuse, err := codec.DecodeForReuse(data, state.Interface())
	if err != nil {
		return nil, err
	}
	defer reuse.Release()
	change(state.Elem())
	data, _, err = codec.EncodeReusing(reuse, state.Interface())
	return data, err
}

type leg struct {
	Port string
	Days []int16
}

var carriedTypes = []any{
	0, uint8(0), "", true, []string{}, []byte{}, map[string]int{}, new(0), leg{}, []leg{}, map[int8]*leg{}, [2]int{},
}

// Three releases have ever more fields, in any order. Each takes turns, and the last must find what each has left.
func TestReleasesCarryWhatTheyLackInAnyOrder(t *testing.T) {
	for seed := range uint64(500) {
		r, source := rand.New(rand.NewPCG(seed, 0)), oldrand.New(oldrand.NewSource(int64(seed)))
		var fields [3][]reflect.StructField
		for i := range 1 + r.IntN(20) {
			since := r.IntN(3)
			f := reflect.StructField{Name: fmt.Sprint("F", i), Type: reflect.TypeOf(carriedTypes[r.IntN(len(carriedTypes))])}
			if since > 0 {
				f.Tag = `store:",carry"`
			}
			for release := since; release < 3; release++ {
				fields[release] = append(fields[release], f)
			}
		}
		var types [3]reflect.Type
		var codecs [3]*values.Codec
		for i := range types {
			types[i] = reflect.StructOf(fields[i])
			codecs[i] = carrying(t, types[i])
		}
		want := reflect.New(types[2])
		data, _ := codecs[2].Encode(nil, want.Interface())
		for turn := range 12 {
			release := r.IntN(3)
			var err error
			data, err = turnOf(codecs[release], types[release], data, func(state reflect.Value) {
				for _, f := range fields[release] {
					value, _ := quick.Value(f.Type, source)
					switch r.IntN(4) {
					case 0:
						value = reflect.Zero(f.Type)
					case 1:
						continue
					}
					state.FieldByName(f.Name).Set(value)
					want.Elem().FieldByName(f.Name).Set(value)
				}
			})
			got := reflect.New(types[2])
			if err == nil {
				err = errors.Join(codecs[2].Decode(data, 0, got.Interface()), codecs[0].Fits(data))
			}
			if err != nil || !reflect.DeepEqual(got.Interface(), want.Interface()) {
				t.Fatalf("seed %d, turn %d, of release %d: got %v and %v, want %v", seed, turn, release, got, err, want)
			}
		}
	}
}

type (
	before struct{ Scans int }
	marked struct {
		Scans int
		Due   time.Time      `store:",carry"`
		Tags  []string       `json:",omitzero" store:",carry"`
		Seals map[string]int `json:",omitempty" store:",carry"`
		Note  any            `store:",json,carry"`
	}
	unmarked struct {
		Scans int
		Due   time.Time `store:",carry"`
		Paid  bool
	}
)

func TestWhatIsCarried(t *testing.T) {
	old, scan := reflect.TypeFor[before](), func(state reflect.Value) { state.Field(0).SetInt(2) }
	stored := func(value any) []byte {
		data, err := carrying(t, reflect.TypeOf(value).Elem()).Encode(nil, value)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	due := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)

	t.Run("an empty list stays empty, and a second turn changes no byte", func(t *testing.T) {
		data, err := turnOf(carrying(t, old), old, stored(&marked{Due: due, Tags: []string{}, Seals: map[string]int{}}), scan)
		again, _ := turnOf(carrying(t, old), old, data, scan)
		var got marked
		err = errors.Join(err, carrying(t, reflect.TypeOf(got)).Decode(data, 0, &got))
		if err != nil || !reflect.DeepEqual(got, marked{Scans: 2, Due: due, Tags: []string{}}) || !bytes.Equal(again, data) {
			t.Errorf("got %#v, %v", got, err)
		}
	})
	t.Run("with nothing to carry, the value is the older release's own", func(t *testing.T) {
		data, err := turnOf(carrying(t, old), old, stored(&marked{Seals: map[string]int{}}), scan)
		if err != nil || !bytes.Equal(app.SchemaOf(data), carrying(t, old).Schema()) {
			t.Errorf("its schema is %s, %v", values.Describe(app.SchemaOf(data)), err)
		}
	})
	t.Run("an unmarked field still waits", func(t *testing.T) {
		if _, err := turnOf(carrying(t, old), old, stored(&unmarked{Due: due, Paid: true}), scan); err == nil {
			t.Error("it was read")
		}
	})
	t.Run("the old type of a Migrate would lose it", func(t *testing.T) {
		codec, _ := values.ForState(old)
		if err := codec.Decode(stored(&marked{Due: due}), 0, new(before)); err == nil {
			t.Error("it was read")
		}
	})
	t.Run("a renamed field is not carried", func(t *testing.T) {
		renamed := reflect.TypeFor[struct {
			Scans int
			When  time.Time
		}]()
		if _, err := turnOf(carrying(t, renamed), renamed, stored(&marked{Due: due}), scan); err == nil {
			t.Error("it was read")
		}
	})
}

type selfCarrying struct {
	Next *selfCarrying
	Note string `store:",carry"`
}

func TestOnlyAStatesOwnFieldsMayBeMarked(t *testing.T) {
	for _, state := range []any{struct{ Inner marked }{}, struct{ List []marked }{}, selfCarrying{}} {
		if _, err := values.ForState(reflect.TypeOf(state)); err == nil || !strings.Contains(err.Error(), "carry") {
			t.Errorf("%T: %v", state, err)
		}
	}
	if reply, err := values.For(reflect.TypeFor[marked]()); err != nil || strings.Contains(values.Describe(reply.Schema()), "carry") {
		t.Errorf("as a reply: %v", err)
	}
}

func TestACodecSaysWhichValuesHaveFieldsThatItOnlyCarries(t *testing.T) {
	type (
		old   struct{ N int }
		later struct {
			N     int
			Notes string `store:",carry"`
		}
	)
	earlier, writer := carrying(t, reflect.TypeFor[old]()), carrying(t, reflect.TypeFor[later]())
	for _, value := range []later{{N: 1}, {Notes: "fragile"}} {
		data, err1 := writer.Encode(nil, &value)
		again, err2 := turnOf(earlier, reflect.TypeFor[old](), data, func(reflect.Value) {})
		want := value.Notes != ""
		if errors.Join(err1, err2) != nil || earlier.HasCargo(data) != want || earlier.HasCargo(again) != want || writer.HasCargo(again) {
			t.Errorf("%+v: %v, %v", value, err1, err2)
		}
	}
}
