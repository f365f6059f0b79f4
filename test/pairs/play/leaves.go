package play

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// Leaf is a type that generated structs are built from, and that no edit looks into.
type Leaf struct {
	Source  string   // the type, in Go
	Becomes []string // what a release may retype it to
	Gob     bool     // encoding/gob can store it
	samples []any    // the zero value comes first
}

var noon = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)

// Leaves lists them all.
var Leaves = []Leaf{
	{"string", []string{"[]byte", "json.RawMessage", "time.Time", "int64", "play.Status", "netip.Addr", "sql.NullString", "any"}, true,
		[]any{"", "paid", "Oslo", "42", "a <b> & é", "10.0.0.1", "2026-03-01T12:00:00Z"}},
	{"int64", []string{"int32", "uint64", "float64", "string", "*big.Int", "time.Duration", "play.Money", "json.Number", "play.Optional"}, true,
		[]any{int64(0), int64(1), int64(-250), int64(1999), int64(1 << 40), int64(1<<53 + 1)}},
	{"bool", []string{"string", "int32", "play.Status"}, true, []any{false, true}},
	{"int32", []string{"int64", "float32", "float64", "uint64"}, true, []any{int32(0), int32(7), int32(-1), int32(1<<24 + 1)}},
	{"uint64", []string{"int64", "float64"}, true, []any{uint64(0), uint64(3), uint64(1<<63 + 1)}},
	{"float64", []string{"float32", "int64", "json.Number"}, true, []any{0.0, 2.0, 0.1, 19.99, 59.913868123}},
	{"float32", []string{"float64"}, true, []any{float32(0), float32(0.1), float32(12)}},
	{"[]byte", []string{"string", "json.RawMessage"}, true, []any{[]byte(nil), []byte{}, []byte("label"), []byte{0, 0xff}}},
	{"time.Time", []string{"string", "int64"}, true, []any{time.Time{}, noon, noon.Add(5).In(time.FixedZone("", 7200))}},
	{"time.Duration", []string{"int64", "string"}, true, []any{time.Duration(0), time.Hour}},
	{"json.RawMessage", []string{"string", "[]byte"}, true,
		[]any{json.RawMessage(nil), json.RawMessage(`{"a":1}`), json.RawMessage(`"note"`), json.RawMessage(`{"b": [0, null]}`)}},
	{"json.Number", []string{"float64", "int64", "string"}, true, []any{json.Number("0"), json.Number("12"), json.Number("0.25")}},
	{"*big.Int", []string{"int64", "string"}, true, []any{(*big.Int)(nil), big.NewInt(0), big.NewInt(75), new(big.Int).Lsh(big.NewInt(1), 70)}},
	{"netip.Addr", []string{"string", "net.IP"}, true, []any{netip.Addr{}, netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("fe80::1")}},
	{"net.IP", []string{"string", "netip.Addr", "[]byte"}, true, []any{net.IP(nil), net.ParseIP("10.0.0.1")}},
	{"sql.NullString", []string{"string"}, true, []any{sql.NullString{}, sql.NullString{Valid: true}, sql.NullString{String: "ada", Valid: true}}},
	{"any", []string{"string"}, false, []any{nil, "note", "", 1.5, false}},
	{"play.Status", []string{"play.LaterStatus", "string"}, false, []any{Status(0), Status(1), Status(2)}},
	{"play.LaterStatus", []string{"play.Status"}, false, []any{LaterStatus(0), LaterStatus(1), LaterStatus(2), LaterStatus(3)}},
	{"play.Lenient", []string{"play.LaterStatus"}, false, []any{Lenient(0), Lenient(1), Lenient(2)}},
	{"play.Money", []string{"int64", "string"}, false, []any{Money{}, Money{1999, "EUR"}, Money{0, "NOK"}}},
	{"play.Optional", []string{"int64"}, false, []any{Optional{}, Optional{Set: true}, Optional{true, new(int64)}, Optional{true, new(int64(5))}}},
}

// samplesOf has no entry for a type that is not a leaf.
var samplesOf = func() map[reflect.Type][]any {
	samples := map[reflect.Type][]any{}
	for _, l := range Leaves {
		if l.samples[0] == nil {
			samples[reflect.TypeFor[any]()] = l.samples
		} else {
			samples[reflect.TypeOf(l.samples[0])] = l.samples
		}
	}
	return samples
}()

type (
	// Status is an enum that is stored by name.
	Status int
	// LaterStatus has gained a name in the middle, and so has other numbers.
	LaterStatus int
	// Lenient is a Status that takes an unknown name for its first.
	Lenient int
)

var (
	statuses      = []string{"new", "paid", "shipped"}
	laterStatuses = []string{"new", "held", "paid", "shipped"}
)

func (s Status) MarshalText() ([]byte, error)      { return []byte(statuses[s]), nil }
func (s LaterStatus) MarshalText() ([]byte, error) { return []byte(laterStatuses[s]), nil }
func (s Lenient) MarshalText() ([]byte, error)     { return []byte(statuses[s]), nil }

func (s *Status) UnmarshalText(name []byte) error      { return lookUp(s, statuses, name) }
func (s *LaterStatus) UnmarshalText(name []byte) error { return lookUp(s, laterStatuses, name) }
func (s *Lenient) UnmarshalText(name []byte) error {
	*s = Lenient(max(0, slices.Index(statuses, string(name))))
	return nil
}

func lookUp[E ~int](into *E, names []string, name []byte) error {
	i := slices.Index(names, string(name))
	if i < 0 {
		return fmt.Errorf("no such status: %q", name)
	}
	*into = E(i)
	return nil
}

func init() {
	actor.ByFields[Money]()
	actor.ByFields[Optional]()
	actor.UnchangedMarshalers[Money]()
	actor.UnchangedMarshalers[Optional]()
}

// Money keeps its fields to itself.
type Money struct {
	cents    int64  `store:"cents"`
	currency string `store:"currency"`
}

type moneyJSON struct {
	Amount   int64  `json:"amount"`
	Currency string `json:"currency,omitempty"`
}

func (m Money) MarshalJSON() ([]byte, error) { return json.Marshal(moneyJSON{m.cents, m.currency}) }

func (m *Money) UnmarshalJSON(data []byte) error {
	var j moneyJSON
	err := json.Unmarshal(data, &j)
	*m = Money{j.Amount, j.Currency}
	return err
}

// Optional tells "not given" from "clear this", which is null. Its field must be tagged omitzero.
type Optional struct {
	Set   bool
	Value *int64
}

func (o Optional) MarshalJSON() ([]byte, error) { return json.Marshal(o.Value) }

func (o *Optional) UnmarshalJSON(data []byte) error {
	o.Set = true
	return json.Unmarshal(data, &o.Value)
}
