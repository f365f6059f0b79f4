package callkeys_test

import (
	"encoding/json"
	"math/big"
	"net/netip"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// The keys in testdata depend on every name, field and tag here. Add to this program, and change nothing.

const (
	bank  actor.Service[request, struct{}] = "bank"
	meter actor.Service[int, struct{}]     = "meter"
)

// request has a field of each sort, since its bytes go into the key.
type request struct {
	Label   string               `json:"label"`
	Cents   int64                `json:"cents,omitempty"`
	Rate    float64              `json:"rate,omitzero"`
	Quoted  int                  `json:"quoted,string"`
	Text    string               `json:"text"`
	Bytes   []byte               `json:"bytes"`
	List    []int                `json:"list"`
	Array   [2]bool              `json:"array"`
	Table   map[string]int       `json:"table"`
	ByDigit map[int]string       `json:"by_digit,omitempty"`
	When    time.Time            `json:"when"`
	Maybe   *int                 `json:"maybe"`
	Raw     json.RawMessage      `json:"raw,omitempty"`
	Huge    *big.Int             `json:"huge,omitempty"`
	Address netip.Addr           `json:"address"`
	Payer   actor.Key[clerk]     `json:"payer"`
	Nested  *struct{ A, B uint } `json:"nested,omitempty"`
}

func fullRequest(label string) request {
	return request{
		Label: label, Cents: 1 << 60, Rate: 1e-7, Quoted: 7, Text: "<a&b> \u2028 é\n", Bytes: []byte{0, 255}, List: []int{}, Array: [2]bool{true},
		Table: map[string]int{"b": 1, "a": 2}, ByDigit: map[int]string{10: "x", 9: "y"}, When: time.Date(2026, 3, 4, 5, 6, 7, 8, time.FixedZone("", 3600)),
		Maybe: new(0), Raw: json.RawMessage(`{"z": 1.0, "a": [null]}`), Huge: new(big.Int).Lsh(big.NewInt(1), 80),
		Address: netip.MustParseAddr("192.0.2.1"), Payer: "acme", Nested: &struct{ A, B uint }{A: 1},
	}
}

type clerk struct{ Beats int }

// route leads to calls by a path, which has a letter for each step.
type route struct{ Label, Path string }

func (m route) Apply(t *actor.Turn[clerk]) error {
	if m.Path == "" {
		actor.Call(t, bank, request{Label: m.Label}, then{})
		return nil
	}
	rest := route{m.Label, m.Path[1:]}
	switch m.Path[0] {
	case '2': // twice in one turn
		_ = rest.Apply(t)
		return rest.Apply(t)
	case 'f':
		actor.Call(t, bank, fullRequest(m.Label), then{})
	case 'n':
		actor.Call(t, meter, 900, then{})
	case 'c':
		actor.Call(t, bank, request{Label: m.Label}, then{&rest})
	case 'm':
		actor.Send(t, t.Key()+"+", rest)
	case 'M':
		actor.Send(t, t.Key()+"-", rest)
		actor.Send(t, t.Key()+"+", rest)
	case 's':
		actor.Send(t, t.Key(), rest)
	case 't':
		t.SetTimer(m.Label, time.Second, rest)
	case 'T':
		t.SetTimer(m.Label, time.Second, rest)
		t.SetTimer(m.Label+" again", 3*time.Second, rest)
	case 'w': // outlasts the backup
		t.SetTimer(m.Label, 2*time.Minute, rest)
	case 'r':
		t.RepeatTimer(m.Label, t.Now().Add(time.Second), 2*time.Second, beat{rest})
	case 'a':
		actor.Ask(t, t.Key()+"?", question{}, time.Minute, then{&rest})
	case 'q':
		actor.Ask(t, t.Key()+"?", question{&rest}, time.Minute, then{})
	}
	return nil
}

type beat struct{ Rest route }

func (m beat) Apply(t *actor.Turn[clerk]) error {
	if t.State.Beats++; t.State.Beats == 3 {
		t.CancelTimer(m.Rest.Label)
	}
	return m.Rest.Apply(t)
}

type question struct{ Rest *route }

func (m question) Answer(t *actor.Turn[clerk]) (struct{}, error) {
	return struct{}{}, then(m).Resume(t, struct{}{}, nil)
}

type then struct{ Rest *route }

func (m then) Resume(t *actor.Turn[clerk], _ struct{}, _ error) error {
	if m.Rest == nil {
		return nil
	}
	return m.Rest.Apply(t)
}

var clerks = []actor.Definition{actor.Define("clerk",
	actor.On[route]("route"), actor.On[beat]("beat"), actor.OnQuestion[question]("question"), actor.OnAnswer[then]("then"),
)}
