package clientjson

import (
	"encoding/json"
	"math"
	"math/big"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/values"
)

// of is a struct with one field.
type of[T any] struct{ V T }

func wantError(t *testing.T, name any, err error, want string) {
	t.Helper()
	if (want == "") != (err == nil) || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%v: got the error %v, want %q", name, err, want)
	}
}

type writeOnly struct{ cents int }

func (w writeOnly) MarshalJSON() ([]byte, error) { return json.Marshal(w.cents) }

type writeOnlyText int

func (w writeOnlyText) MarshalText() ([]byte, error) { return []byte("x"), nil }

type unshowable struct{ Grid map[[2]int]bool }

func (unshowable) MarshalBinary() ([]byte, error) { return nil, nil }
func (*unshowable) UnmarshalBinary([]byte) error  { return nil }

func TestTypesThatLoseValuesAreRefused(t *testing.T) {
	type day struct{ time.Time }
	for typ, want := range map[reflect.Type]string{
		reflect.TypeFor[of[writeOnly]]():                "give it UnmarshalJSON too",
		reflect.TypeFor[map[string][]*writeOnly]():      "give it UnmarshalJSON too",
		reflect.TypeFor[of[writeOnlyText]]():            "give it UnmarshalText too",
		reflect.TypeFor[map[writeOnlyText]int]():        "could be saved, but not read back",
		reflect.TypeFor[map[*big.Int]int]():             "could be saved, but not read back",
		reflect.TypeFor[map[float64]int]():              "use strings or integers",
		reflect.TypeFor[of[values.Dropped]]():           "add omitzero",
		reflect.TypeFor[unshowable]():                   "use strings or integers",
		reflect.TypeFor[map[netip.Addr]*day]():          "",
		reflect.TypeFor[of[map[int8]json.RawMessage]](): "",
	} {
		wantError(t, typ, CheckState(typ), want)
	}
}

type link struct{ Next *link }

func TestClientsMayBeShownIntegersInInterfaces(t *testing.T) {
	if data, err := Show(map[string]any{"n": math.MaxInt64}); string(data) != `{"n":9223372036854775807}` {
		t.Errorf("got %s, %v", data, err)
	}
}
