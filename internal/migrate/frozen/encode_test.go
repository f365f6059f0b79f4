package frozen

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// of is a struct with one field.
type of[T any] struct{ V T }

func wantError(t *testing.T, name any, err error, want string) {
	t.Helper()
	if (want == "") != (err == nil) || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%v: got the error %v, want %q", name, err, want)
	}
}

type link struct{ Next *link }

func chain(n int) (head *link) {
	for range n {
		head = &link{head}
	}
	return head
}

type fork struct{ Left, Right *fork }

// forgetful saves one of its two fields.
type forgetful struct{ kept, lost int }

func (f forgetful) MarshalJSON() ([]byte, error)     { return json.Marshal(f.kept) }
func (f *forgetful) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &f.kept) }

// natural writes any number, and reads only some.
type natural int

func (n natural) MarshalText() ([]byte, error) { return fmt.Append(nil, int(n)), nil }

func (n *natural) UnmarshalText(text []byte) error {
	parsed, err := strconv.ParseUint(string(text), 10, 32)
	*n = natural(parsed)
	return err
}

// lower is a key that changes as it is read.
type lower string

func (l *lower) UnmarshalText(text []byte) error {
	*l = lower(bytes.ToLower(text))
	return nil
}

// set is written in no fixed order.
type set struct {
	members map[string]bool
	Cache   int `json:"-"`
}

func (s set) MarshalJSON() ([]byte, error) { return json.Marshal(slices.Collect(maps.Keys(s.members))) }

func (s *set) UnmarshalJSON(data []byte) error {
	var members []string
	err := json.Unmarshal(data, &members)
	s.members = map[string]bool{}
	for _, m := range members {
		s.members[m] = true
	}
	return err
}

// price is taken for zero without regard to its currency.
type price struct {
	Cents    int
	Currency string
}

func (p price) IsZero() bool { return p.Cents == 0 }

func TestValuesThatWouldNotComeBackAreRefused(t *testing.T) {
	ring, loop, shared := chain(2), map[string]any{}, &fork{}
	ring.Next.Next, loop["self"] = ring, loop
	for range 60 {
		shared = &fork{shared, shared}
	}
	deepRaw := strings.Repeat("[", api.MaxBodyDepth) + strings.Repeat("]", api.MaxBodyDepth)
	for name, c := range map[string]struct {
		value any
		want  string
	}{
		"one level too deep":     {chain(api.MaxBodyDepth + 1), "nests more than 100"},
		"deeper than any stack":  {chain(3_000_000), "nests more than 100"},
		"deep in raw JSON":       {of[json.RawMessage]{[]byte(deepRaw)}, "nests more than 100"},
		"cycle of pointers":      {ring, "has a cycle"},
		"cycle of maps":          {loop, "has a cycle"},
		"shared parts":           {shared, "which no turn can write"},
		"half a character":       {of[string]{"é"[:1]}, "].V has a string that is not UTF-8"},
		"bytes for a key":        {map[string]int{"\xff": 1}, "not UTF-8"},
		"bytes in an interface":  {[]any{"\xff"}, "not UTF-8"},
		"bytes in raw JSON":      {json.RawMessage("\"\xff\""), "invalid UTF-8"},
		"bytes in a marshaler":   {set{members: map[string]bool{"\xff": true}}, "would not be read back"},
		"integer in any":         {of[any]{7}, "holds a int in an interface, and would come back as float64"},
		"struct in any":          {map[string]any{"k": price{}}, "come back as map[string]interface {}"},
		"forgetful marshaler":    {of[[]forgetful]{[]forgetful{{1, 2}}}, "forgetful.lost would not be read back"},
		"unmarshaler that balks": {of[natural]{-1}, "cannot be read back from its own JSON"},
		"key that changes":       {map[lower]int{"A": 1}, "cannot be read back"},
		"pointer to nil":         {of[*[]int]{new([]int)}, "just as nil is"},
		"odd time zone":          {time.Date(1900, 1, 1, 0, 0, 0, 0, time.FixedZone("LMT", 1172)), "convert it to UTC"},
		"not a number":           {math.NaN(), "NaN"},
		"nil message":            {(*link)(nil), "it is nil"},
		"wrong IsZero": {struct {
			P price `json:",omitzero"`
		}{price{0, "EUR"}}, "price.Currency would not be read back"},

		"deep enough":       {chain(api.MaxBodyDepth), ""},
		"U+FFFD itself":     {[]string{"\ufffd", `\ufffd`}, ""},
		"JSON's own in any": {of[any]{map[string]any{"a": []any{1.5, 1e300, "x", nil, true}}}, ""},
		"set with a cache":  {set{map[string]bool{"a": true, "b": true, "c": true}, 3}, ""},
		"empty set":         {set{}, ""},
		"library types": {struct {
			Int    big.Int
			Rat    *big.Rat
			Addrs  map[netip.Addr]netip.Prefix
			Raw    []json.RawMessage
			Number json.Number
			Now    time.Time
			Floats []float32
		}{
			*new(big.Int).Sub(big.NewInt(5), big.NewInt(5)), big.NewRat(2, 1),
			map[netip.Addr]netip.Prefix{netip.IPv6Loopback(): netip.MustParsePrefix("10.0.0.0/8")},
			[]json.RawMessage{nil, []byte(`{ "a": "<" }`)}, "", time.Now(), []float32{0.1, 1e-30, math.MaxFloat32},
		}, ""},
	} {
		_, err := Encode(c.value)
		wantError(t, name, err, c.want)
	}
}

// packed is stored by gob, which passes over unexported fields.
type packed struct {
	Count  any
	Level  float64
	Head   *link
	hidden int
}

func (p *packed) MarshalBinary() ([]byte, error) {
	type fields packed
	var out bytes.Buffer
	err := gob.NewEncoder(&out).Encode((*fields)(p))
	return out.Bytes(), err
}

func (p *packed) UnmarshalBinary(data []byte) error {
	type fields packed
	err := gob.NewDecoder(bytes.NewReader(data)).Decode((*fields)(p))
	if p.Level < 0 {
		return errors.New("negative")
	}
	return err
}

// firstByte checks nothing as it reads.
type firstByte struct{ B byte }

func (f *firstByte) MarshalBinary() ([]byte, error) { return []byte{f.B}, nil }

func (f *firstByte) UnmarshalBinary(data []byte) error {
	f.B = data[0]
	return nil
}

// jsonInside has a binary form that is JSON.
type jsonInside fee

func (j *jsonInside) MarshalBinary() ([]byte, error)    { return json.Marshal(j) }
func (j *jsonInside) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, j) }

func TestBinaryStateThatWouldNotComeBackIsRefused(t *testing.T) {
	for want, state := range map[string]*packed{
		"":                                     {Count: 7, Head: chain(3)},
		"packed.hidden would not be read back": {hidden: 1},
		"from its own binary form":             {Level: -1},
		"as JSON: json: unsupported value":     {Level: math.Inf(1)},
		"as JSON: it has a cycle, or nests":    {Head: chain(200)},
	} {
		_, err := EncodeState(state)
		wantError(t, want, err, want)
	}
	wantError(t, "JSON", DecodeState([]byte(`{"B":7}`), new(firstByte)), "it was stored as JSON")
	wantError(t, "renamed", DecodeState([]byte(`{"Amount":7}`), new(jsonInside)), "renamed or retyped")
	wantError(t, "added", DecodeState([]byte(`{"note":"n"}`), new(jsonInside)), "")
}

// millis is a time that is stored as a number.
type millis time.Time

func (m millis) MarshalJSON() ([]byte, error) { return json.Marshal(time.Time(m).UnixMilli()) }

func (m *millis) UnmarshalJSON(data []byte) error {
	var ms int64
	err := json.Unmarshal(data, &ms)
	*m = millis(time.UnixMilli(ms))
	return err
}

func TestOrdinaryValuesAreNotTakenForLosses(t *testing.T) {
	type note struct {
		At    millis
		Extra json.RawMessage `json:",omitempty"`
	}
	at := time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)
	if _, err := Encode(note{millis(at), json.RawMessage{}}); err != nil {
		t.Error(err)
	}
	if _, err := Encode(note{At: millis(at.Add(time.Nanosecond))}); err == nil {
		t.Error("a time lost its nanoseconds")
	}
}
