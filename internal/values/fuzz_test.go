package values

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// fuzzed has every kind, also those that are declared.
type fuzzed struct {
	All    everything
	Events []event
	Sealed wrapped[int]
	Gone   Dropped
	Wider  map[int64]float32 `json:",omitempty"`
	Names  [2]port
}

func fuzzSeeds(t testing.TB) (seeds []app.Value) {
	type earlier struct {
		All   *everything `json:",omitempty"`
		Gone  []everything
		Wider map[uint8]int
		Names [2]string
		Lost  scan
	}
	for _, value := range []any{
		fuzzed{}, fuzzed{All: anything(), Events: []event{scan{new(1)}, &hold{"toll"}}, Sealed: wrapped[int]{7}, Wider: map[int64]float32{1: 0.1}},
		earlier{All: new(anything()), Gone: []everything{anything()}, Wider: map[uint8]int{1: 2}, Names: [2]string{"OSL"}},
	} {
		v, _ := app.CutValue(save(t, value))
		seeds = append(seeds, v)
	}
	long := strings.Repeat("x", largeFields)
	v, _ := app.CutValue(Beside(save(t, fuzzed{All: everything{Text: long}}), []byte(strconv.Quote(long))))
	return append(seeds, v)
}

// survive holds that no bytes make the decoder panic or spoil memory, and that whatever it reads and can save is stable.
func survive(t *testing.T, c *Codec, schema, fields, json []byte) {
	defer c.readings.Clear()
	Describe(schema)
	_, _ = Compare(c.Schema(), schema)
	read, again := new(fuzzed), new(fuzzed)
	if c.Decode(app.Value{JSON: json, Fields: fields, Schema: schema}.Bytes(), 0, read) != nil {
		return
	}
	saved, err := c.Encode(nil, read)
	if err != nil {
		return
	} else if err := c.Decode(saved, 0, again); err != nil {
		t.Fatalf("what was saved cannot be read: %v", err)
	} else if resaved, err := c.Encode(nil, again); err != nil || !bytes.Equal(saved, resaved) {
		t.Fatalf("%+v is read as %+v, %v", read, again, err)
	} else if _, err := c.Digest(again); err != nil {
		t.Fatal(err)
	}
}

func fuzzedCodec(t testing.TB) *Codec {
	c, err := For(reflect.TypeFor[fuzzed]())
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func FuzzDecode(f *testing.F) {
	for _, v := range fuzzSeeds(f) {
		f.Add(v.Schema, v.Fields, v.JSON)
	}
	c := fuzzedCodec(f)
	f.Fuzz(func(t *testing.T, schema, fields, json []byte) { survive(t, c, schema, fields, json) })
}

func TestDamagedValueIsAnError(t *testing.T) {
	c, r := fuzzedCodec(t), rand.New(rand.NewPCG(1, 2))
	for _, v := range fuzzSeeds(t) {
		for size := range len(v.Fields) {
			if c.Decode(app.Value{JSON: v.JSON, Fields: v.Fields[:size], Schema: v.Schema}.Bytes(), 0, new(fuzzed)) == nil {
				t.Fatalf("%d of its %d bytes are read", size, len(v.Fields))
			}
		}
		for i := range 1000 {
			parts := [2][]byte{slices.Clone(v.Schema), slices.Clone(v.Fields)}
			parts[i%2][r.IntN(len(parts[i%2]))] = byte(r.Uint32())
			survive(t, c, parts[0], parts[1], v.JSON)
		}
	}
	if err := c.Decode(app.Part(save(t, fuzzed{}), []byte("ref")), 0, new(fuzzed)); err == nil {
		t.Error("a value is read without its schema")
	}
}
