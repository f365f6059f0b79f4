package clientjson

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

type (
	directPart struct {
		Text  string `json:"text,omitempty"`
		Small int8   `json:"small,omitzero"`
		Größe uint16
	}
	directWhole struct {
		directPart
		Cents   int64          `json:"cents"`
		Count   uint64         `json:"count,omitempty"`
		Paid    bool           `json:"paid"`
		Kilos   float64        `json:"kilos,omitempty"`
		Rate    float32        `json:"rate,omitzero"`
		At      time.Time      `json:"at,omitzero"`
		Due     time.Time      `json:"due,omitempty"`
		Limit   *int           `json:"limit,omitempty"`
		Part    directPart     `json:"part,omitzero"`
		Kept    directPart     `json:"kept,omitempty"`
		Parts   []*directPart  `json:"parts,omitempty"`
		Rows    [][]string     `json:"rows,omitzero"`
		Gone    values.Dropped `json:"gone,omitzero"`
		Unshown int            `json:"-"`
	}
)

var scraps = []string{"a", "eight by", `"`, `\`, `\\`, `\"`, `\u00e9`, `\ud800`, "é", "\xff", "\u2028", "\ufffd", "<", ">", "&", "\n", "\x00", "\x7f", " ", ",", ":", "{", "}", "[", "]",
	"-", "+", "0", "1", "300", "99999999999999999999", ".", "e", "_", "null", "true", "Inf", `"cents":1,`, `"CENTS":1,`, `"gone":1,`, `"Unshown":1,`}

func oneOf[T any](r *rand.Rand, some ...T) T { return some[r.IntN(len(some))] }

func fillAtRandom(r *rand.Rand, v reflect.Value) {
	switch {
	case r.IntN(4) == 0:
	case v.Type() == timeType:
		v.Set(reflect.ValueOf(oneOf(r, time.Time{}, time.Unix(r.Int64N(1<<38), r.Int64N(1e9))).In(time.FixedZone("", oneOf(r, 0, 0, 3600, -5400, 3600, 61)))))
	case v.CanInt():
		v.SetInt(int64(r.Uint64()) >> r.IntN(64))
	case v.CanUint():
		v.SetUint(r.Uint64() >> r.IntN(64))
	case v.CanFloat():
		v.SetFloat(oneOf(r, 12.5, 0.1, 16777217, -3, math.Copysign(0, -1), math.Float64frombits(r.Uint64())))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString(strings.Repeat("x", r.IntN(20)) + oneOf(r, scraps...) + strings.Repeat("y", r.IntN(2)))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fillAtRandom(r, v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), r.IntN(3), 3))
		for i := range v.Len() {
			fillAtRandom(r, v.Index(i))
		}
	default:
		for i := range v.NumField() {
			fillAtRandom(r, v.Field(i))
		}
	}
}

func TestDirectJSONIsJustWhatTheLibraryMakes(t *testing.T) {
	s := targetOf(new(directWhole))
	long := *s
	long.direct = false
	written, read := 0, 0
	for seed := range uint64(4000) {
		r := rand.New(rand.NewPCG(seed, 0))
		v := reflect.ValueOf(new(directWhole)).Elem()
		fillAtRandom(r, v)
		data, err := long.show(v)
		if got := s.writeDirectly(v); got != nil {
			if written++; err != nil || string(got) != string(data) {
				t.Fatalf("seed %d is written as\n%s, and not as\n%s, %v", seed, got, data, err)
			}
		}
		if seed%4 == 0 {
			data, _ = json.MarshalIndent(v.Interface(), " ", "\t")
		}
		for try := range 12 {
			body := slices.Clone(data)
			if at := r.IntN(len(body) + 1); try > 0 {
				body = slices.Replace(body, at, min(at+r.IntN(3), len(body)), []byte(oneOf(r, "", oneOf(r, scraps...), oneOf(r, scraps...)))...)
			}
			var got, want directWhole
			from := oneOf(r, request, response)
			if !s.readDirectly(body, reflect.ValueOf(&got).Elem(), from) {
				continue
			}
			if read++; long.decode(body, &want, from) != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s is read as\n%+v, and not as\n%+v, %v", body, got, want, long.decode(body, new(directWhole), from))
			}
		}
	}
	if !s.direct || written < 2000 || read < 4000 {
		t.Errorf("only %d values were written directly, and %d read", written, read)
	}
}

func TestBareTextNeedsNoEscape(t *testing.T) {
	for c := range 256 {
		for at := range 11 {
			text := []byte("eleven long")
			text[at] = byte(c)
			quoted, _ := json.Marshal(string(text))
			if want := string(quoted) == `"`+string(text)+`"`; isBare(text) != want {
				t.Errorf("isBare(%q) should be %v", text, want)
			}
		}
	}
}

func TestLongTextIsShownAsTheLibraryWouldInOneCopy(t *testing.T) {
	value := struct{ Text string }{strings.Repeat("\x01\x02\x03\x04\x05\x06<\u2028\\😀\"", 200_000)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	shown, err := Show(&value)
	runtime.ReadMemStats(&after)
	if want, _ := json.Marshal(value); err != nil || !slices.Equal(shown, app.UnescapeMarkup(want)) {
		t.Errorf("it is shown otherwise: %v", err)
	}
	// What the library takes for each piece is garbage at once, and the race detector has it take more.
	small := uint64(0)
	for i, class := range after.BySize {
		small += (class.Mallocs - before.BySize[i].Mallocs) * uint64(class.Size)
	}
	if took := int(after.TotalAlloc - before.TotalAlloc - small); took > 2*len(shown) {
		t.Errorf("%d bytes of JSON took %d", len(shown), took)
	}
}
