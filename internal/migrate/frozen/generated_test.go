package frozen

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// borrowed keeps the slice that it is read from.
type borrowed []byte

func (b borrowed) MarshalText() ([]byte, error)     { return b, nil }
func (b *borrowed) UnmarshalText(text []byte) error { *b = text; return nil }

// flagged is a later release of fee.
type flagged struct {
	Cents int
	Paid  *bool `json:",omitzero"`
}

// samples has the values from which others are built. Their types are the leaves of generated types.
var samples = [][]any{
	{false, true},
	{int8(0), int8(-128), int8(7)},
	{int64(0), int64(7), int64(1<<53 + 1)},
	{0.0, 7.0, 0.1},
	{float32(0), float32(0.1)},
	{"", "red", "Blue", "a\"b\\", "<é>", "\xff", "2020-01-02T03:04:05Z"},
	{[]byte(nil), []byte("red")},
	{time.Time{}, time.Unix(1e9, 5).UTC()},
	{json.RawMessage(`7`), json.RawMessage(`{"Cents":0}`)},
	{colour(false), colour(true)},
	{lower(""), lower("red"), lower("Red")},
	{checked(0), checked(7)},
	{borrowed(nil), borrowed("red")},
	{forgetful{}, forgetful{1, 0}, forgetful{1, 2}},
	{fee{}, fee{7, "n"}},
	{wrapped{}, wrapped{7, "n"}},
	{own[flagged]{}, own[flagged]{flagged{7, new(false)}}, own[flagged]{flagged{0, new(true)}}},
	{of[any]{}, of[any]{7}, of[any]{"red"}},
}

// generator draws types and values. Two with one seed draw the same type, but for one choice of
// the second, its slip. So the two are releases of a program.
type generator struct {
	random        *rand.Rand
	choices, slip int
}

func (g *generator) choose(n int) int {
	choice := g.random.IntN(n)
	if g.choices++; g.choices == g.slip {
		return (choice + 1 + g.slip%(n-1)) % n
	}
	return choice
}

func (g *generator) typ(depth int) reflect.Type {
	switch kind := g.random.IntN(4); {
	case depth == 0 || kind == 0:
		return reflect.TypeOf(samples[g.choose(len(samples))][0])
	case kind == 1:
		elem := g.typ(depth - 1)
		return []reflect.Type{
			elem, reflect.PointerTo(elem), reflect.SliceOf(elem), reflect.ArrayOf(2, elem),
			reflect.MapOf(reflect.TypeFor[string](), elem), reflect.MapOf(reflect.TypeFor[int](), elem),
		}[g.choose(6)]
	}
	var fields []reflect.StructField
	for i := range 1 + g.random.IntN(3) {
		tag := fmt.Sprintf(`json:"%c%d%s"`, "abA"[g.choose(3)], i, []string{"", ",omitempty", ",omitzero"}[g.choose(3)])
		if field := (reflect.StructField{Name: fmt.Sprint("F", i), Type: g.typ(depth - 1), Tag: reflect.StructTag(tag)}); g.choose(5) > 0 {
			fields = append(fields, field)
		}
	}
	return reflect.StructOf(fields)
}

func (g *generator) fill(v reflect.Value) {
	if i := slices.IndexFunc(samples, func(s []any) bool { return reflect.TypeOf(s[0]) == v.Type() }); i >= 0 {
		v.Set(reflect.ValueOf(samples[i][g.random.IntN(len(samples[i]))]))
		return
	}
	switch n := g.random.IntN(3); v.Kind() {
	case reflect.Pointer:
		if n > 0 {
			v.Set(reflect.New(v.Type().Elem()))
			g.fill(v.Elem())
		}
	case reflect.Slice:
		v.Grow(n)
		v.SetLen(n)
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			g.fill(v.Index(i))
		}
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for i := range n {
			elem := reflect.New(v.Type().Elem()).Elem()
			g.fill(elem)
			v.SetMapIndex(reflect.ValueOf('a'+i).Convert(v.Type().Key()), elem)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			g.fill(v.Field(i))
		}
	}
}

// eachSaved calls check with generated values that Encode accepts, and with a type for another release.
func eachSaved(t *testing.T, check func(value any, data []byte, next reflect.Type) error) {
	saved := 0
	for seed := range uint64(4000) {
		g := generator{random: rand.New(rand.NewPCG(seed, 0))}
		value := reflect.New(g.typ(3))
		g.fill(value.Elem())
		next := generator{random: rand.New(rand.NewPCG(seed, 0)), slip: 1 + g.random.IntN(g.choices)}
		if data, err := Encode(value.Interface()); err == nil {
			saved++
			if err := check(value.Interface(), data, next.typ(3)); err != nil {
				t.Fatalf("seed %d: %v saved as %s: %v", seed, value.Type().Elem(), data, err)
			}
		}
	}
	if saved < 2000 {
		t.Errorf("only %d values could be saved", saved)
	}
}

func TestGeneratedValuesComeBack(t *testing.T) {
	eachSaved(t, func(value any, data []byte, _ reflect.Type) error { return comesBack(value, data) })
}

func comesBack(value any, data []byte) error {
	want, err := json.Marshal(withoutOmittedMaps(reflect.ValueOf(value)).Interface())
	if err != nil {
		return err
	} else if whole, _ := json.Marshal(value); bytes.Equal(whole, want) {
		want = data
	}
	for _, decode := range []func([]byte, any) error{Decode, DecodeResponse, DecodeRequest} {
		back, lent := reflect.New(reflect.TypeOf(value).Elem()).Interface(), bytes.Clone(data)
		if err := decode(lent, back); err != nil {
			return err
		} else if !bytes.Equal(lent, data) {
			return fmt.Errorf("decoding changed the bytes to %s", lent)
		}
		clear(lent) // which the value must not notice
		if again, err := Encode(back); !Equal(value, back) || !sameLeaves(want, again) {
			return fmt.Errorf("it comes back as %s, %v", again, err)
		}
	}
	return nil
}

// withoutOmittedMaps copies a generated value, with nil for each empty map that omitempty leaves out, as it is
// read back. The two are equal, but the struct around it may then be zero, and be left out by omitzero.
func withoutOmittedMaps(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	switch kind := v.Kind(); {
	case v.Type().PkgPath() != "" || v.IsZero():
	case kind == reflect.Pointer:
		copied.Set(withoutOmittedMaps(v.Elem()).Addr())
	case kind == reflect.Slice:
		copied.Set(reflect.MakeSlice(v.Type(), v.Len(), v.Len()))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			copied.Index(i).Set(withoutOmittedMaps(v.Index(i)))
		}
	case kind == reflect.Map:
		copied.Set(reflect.MakeMap(v.Type()))
		for key, element := range v.Seq2() {
			copied.SetMapIndex(key, withoutOmittedMaps(element))
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if f := v.Field(i); f.Kind() == reflect.Map && f.Len() == 0 && strings.HasSuffix(v.Type().Field(i).Tag.Get("json"), ",omitempty") {
				copied.Field(i).SetZero()
			} else {
				copied.Field(i).Set(withoutOmittedMaps(f))
			}
		}
	}
	return copied
}

func TestStructWithOnlyAnEmptyMapComesBack(t *testing.T) {
	var value struct {
		Dues struct {
			Cents int
			Fees  map[string]int `json:",omitempty"`
		} `json:",omitzero"`
	}
	value.Dues.Fees = map[string]int{}
	data, err := Encode(&value)
	wantError(t, string(data), errors.Join(err, comesBack(&value, data)), "")
}

// leaves lists the scalars of some JSON by their paths, but for null.
func leaves(value any, at string, found map[string]any) map[string]any {
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			leaves(member, at+"/"+name, found)
		}
	case []any:
		for i, element := range value {
			leaves(element, fmt.Sprint(at, "/", i), found)
		}
	case nil:
	default:
		found[at] = value
	}
	return found
}

func sameLeaves(a, b []byte) bool {
	return maps.Equal(leaves(tree(a), "", map[string]any{}), leaves(tree(b), "", map[string]any{}))
}

// A host of another release takes a turn that changes nothing. Either that fails, or all that was stored is still there.
func TestGeneratedReleasesLoseNothing(t *testing.T) {
	eachSaved(t, func(_ any, data []byte, next reflect.Type) error {
		read := reflect.New(next).Interface()
		if Check(next) != nil || Decode(data, read) != nil {
			return nil
		}
		again, err := Encode(read)
		if err != nil {
			return nil
		}
		kept := leaves(tree(again), "", map[string]any{})
		for at, was := range leaves(tree(data), "", map[string]any{}) {
			is, written := kept[at]
			if written && is == was {
				continue
			}
			// The type may leave out a zero, but only in a place that it has: there it must notice a value of another kind.
			if written || !omissible(was) || !hasPlace(next, data, at) {
				return fmt.Errorf("a %v saves %s, without %s", next, again, at)
			}
		}
		return nil
	})
}

func omissible(leaf any) bool { return empty(leaf) || leaf == "none" || leaf == "0001-01-01T00:00:00Z" }

func hasPlace(t reflect.Type, data []byte, at string) bool {
	return slices.ContainsFunc([]any{true, "x"}, func(other any) bool {
		changed, _ := json.Marshal(edit(tree(data), "", func(here string, value any) any {
			if here == at {
				return other
			}
			return value
		}))
		return json.Unmarshal(changed, reflect.New(t).Interface()) != nil
	})
}

func edit(value any, at string, change func(at string, value any) any) any {
	switch value := value.(type) {
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			value[name] = edit(value[name], at+"/"+name, change)
		}
	case []any:
		for i := range value {
			value[i] = edit(value[i], fmt.Sprint(at, "/", i), change)
		}
	}
	return change(at, value)
}

// A client adds a field to one object of a sound body. Either that is refused, or the field is part of the message.
func TestGeneratedBodiesLoseNoField(t *testing.T) {
	eachSaved(t, func(value any, data []byte, _ reflect.Type) error {
		for nth, objects := 1, 1; nth <= objects; nth++ {
			objects = 0
			body, _ := json.Marshal(edit(tree(data), "", func(_ string, value any) any {
				if object, ok := value.(map[string]any); ok {
					if objects++; objects == nth {
						object["stray"] = []any{0, "", false, 9}[len(data)%4]
					}
				}
				return value
			}))
			read := reflect.New(reflect.TypeOf(value).Elem()).Interface()
			if objects > 0 && DecodeRequest(body, read) == nil {
				if again, _ := json.Marshal(read); !bytes.Contains(again, []byte("stray")) {
					return fmt.Errorf("%s is read as %s", body, again)
				}
			}
		}
		return nil
	})
}
