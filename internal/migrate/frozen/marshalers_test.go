package frozen

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"net/netip"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"
)

// Two releases of a type that keeps an enum in a field of another name, and reads a name that it lacks as the first.
type (
	graded      struct{ level int }
	gradedFewer graded
)

var grades = []string{"plain", "chilled", "frozen"}

func (g graded) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"grade": grades[g.level]})
}
func (g gradedFewer) MarshalJSON() ([]byte, error) { return graded(g).MarshalJSON() }

func (g *gradedFewer) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := json.Unmarshal(data, &members)
	if members["grade"] == "chilled" {
		g.level = 1
	}
	return err
}

// named does the same with an enum that it keeps as text. It shows its readers another text, which it does not read.
type named struct {
	Level string `json:"-"`
	Port  string
}

func (n named) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"grades": []string{strings.ToUpper(n.Level)}, "Port": n.Port, "nextPort": n.Port})
}

func (n *named) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := json.Unmarshal(data, &members)
	n.Port, _ = members["Port"].(string)
	if n.Level = "plain"; fmt.Sprint(members["grades"]) == "[CHILLED]" {
		n.Level = "chilled"
	}
	return err
}

// moody shows its readers a text that it works out as it reads, and does not keep.
type moody struct {
	Mood string `json:"-"`
}

func (m moody) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"feeling": m.Mood})
}

func (m *moody) UnmarshalJSON([]byte) error {
	m.Mood = "calm"
	return nil
}

// No probe that guesses values shows that such a member is read, so it passed for one that is derived.
func TestLenientEnumIsNotTakenForDerived(t *testing.T) {
	wantError(t, "a known name", Decode([]byte(`{"grade":"chilled"}`), new(gradedFewer)), "")
	wantError(t, "a later name", Decode([]byte(`{"grade":"frozen"}`), new(gradedFewer)), "as another")
	wantError(t, "kept as text", Decode([]byte(`{"grades":["FROZEN"],"Port":"p","nextPort":"p"}`), new(named)), "as another")
	wantError(t, "a derived copy", Decode([]byte(`{"grades":["PLAIN"],"Port":"p","nextPort":"q"}`), new(named)), "")
	// It answers as named does to every name but one, so to excuse it would excuse that too.
	wantError(t, "a field that is not kept", Decode([]byte(`{"feeling":"late"}`), new(moody)), "as another")
	wantError(t, "in a list", Decode([]byte(`[{"grade":"plain"},{"grade":"frozen"}]`), new(own[[]gradedFewer])), "as another")
}

// tariff is of several kinds, and only one has cents.
type tariff struct {
	Kind  string `json:"kind"`
	ID    int    `json:"id"`
	Cents int    `json:"cents,omitempty"`
}

func (c *tariff) UnmarshalJSON(data []byte) error {
	var head struct {
		Kind string
		ID   int
	}
	if err := json.Unmarshal(data, &head); err != nil || head.Kind != "flat" {
		c.Kind, c.ID = head.Kind, head.ID
		return err
	}
	type plain tariff
	return json.Unmarshal(data, (*plain)(c))
}

// counted objects to a list that has been cut down.
type counted[T any] struct {
	N    int
	Fees []T
	Scan string `json:",omitempty"`
}

func (c *counted[T]) UnmarshalJSON(data []byte) error {
	type plain counted[T]
	if err := json.Unmarshal(data, (*plain)(c)); err != nil || c.N == len(c.Fees) {
		return err
	}
	return errors.New("miscounted")
}

func numbered(format string, n int) string {
	parts := make([]string, n)
	for i := range parts {
		parts[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(parts, ",")
}

func TestElementsOfOneKindDoNotVouchForAnother(t *testing.T) {
	flat := numbered(`{"kind":"flat","id":%d,"cents":0}`, 2000)
	for _, decode := range []func([]byte, any) error{Decode, DecodeRequest} {
		wantError(t, "one kind", decode([]byte("["+flat+"]"), new(own[[]tariff])), "")
		wantError(t, "two kinds", decode([]byte("["+flat+`,{"kind":"waived","id":1,"cents":0}]`), new(own[[]tariff])), `"cents"`)
	}
	wantError(t, "a client's fee", DecodeRequest([]byte("["+flat+`,{"kind":"waived","id":1,"cents":900}]`), new(own[[]tariff])), `"cents"`)
}

// A field has gained omitempty since these were stored. To find that out must not use up the probes.
func TestLargeValuesAreNotTooManyToProbe(t *testing.T) {
	type beside struct {
		Scan string
		Fees []fee
	}
	scan, fees := strings.Repeat("x", 1<<19), numbered(`{"Cents":%d,"note":""}`, 10_000)
	for _, c := range []struct {
		data string
		into any
	}{
		{"{" + numbered(`"k%d":{"Cents":1,"note":""}`, 2000) + "}", new(own[map[string]fee])},
		{`{"Scan":"` + scan + `","Fees":[` + numbered(`{"Cents":%d,"note":""}`, 2000) + "]}", new(own[beside])},
		{`{"Scan":"` + scan[:1<<18] + `","Fees":[` + fees + "]}", new(own[beside])},
		{`{"N":10000,"Fees":[` + fees + "]}", new(counted[fee])},
		{`{"N":100,"Scan":"` + scan + `","Fees":[` + numbered(`{"Cents":%d,"note":""}`, 100) + "]}", new(counted[fee])},
	} {
		wantError(t, reflect.TypeOf(c.into), Decode([]byte(c.data), c.into), "")
	}
	mixed := numbered(`{"kind":"flat","id":%d,"cents":0}`, 99) + `,{"kind":"waived","id":1,"cents":0}`
	wantError(t, "another kind, once they are used up", Decode([]byte(`{"N":100,"Scan":"`+scan+`","Fees":[`+mixed+"]}"), new(counted[tariff])), `"cents"`)
}

// Each of these took tens of milliseconds and a megabyte to compare with 0, and a body can hold 100,000.
func TestVastExponentsCostNothing(t *testing.T) {
	if n := testing.AllocsPerRun(1, func() { sameNumber("1e-999999", "0") }); n > 4 {
		t.Errorf("%v allocations", n)
	}
	for pair, want := range map[[2]string]bool{
		{"1e-999999", "0"}: false, {"1e99999999999", "1e99999999998"}: false, {"0", ""}: false, {"1", "-1"}: false, {"10", "1"}: false,
		{"-0.0", "0e9"}: true, {"1E+2", "100.00"}: true, {"0.050", "5e-2"}: true, {"-12.5", "-125e-1"}: true,
	} {
		if sameNumber(pair[0], pair[1]) != want {
			t.Errorf("%q: want %v", pair, want)
		}
	}
}

func TestRetypeBehindAMarshalerIsSeen(t *testing.T) {
	values := [2]any{own[of[string]]{of[string]{"HELD"}}, own[of[[]byte]]{of[[]byte]{[]byte("HELD")}}}
	for i, value := range values {
		data, err := Encode(value)
		wantError(t, value, err, "")
		wantError(t, string(data), Decode(data, reflect.New(reflect.TypeOf(value)).Interface()), "")
		wantError(t, string(data), Decode(data, reflect.New(reflect.TypeOf(values[1-i])).Interface()), "between string and []byte")
	}

	type both struct {
		Text  string
		Bytes []byte
	}
	data, err := Encode(of[own[both]]{own[both]{both{"SEVMRA==", []byte("HELD")}}})
	wantError(t, "one string held in both ways", errors.Join(err, Decode(data, new(of[own[both]]))), "")
}

// byHand reads only the compact JSON that it was always given.
type byHand struct{ Code string }

func (b *byHand) UnmarshalJSON(data []byte) error {
	b.Code = strings.TrimSuffix(strings.TrimPrefix(string(data), `{"Code":"`), `"}`)
	return nil
}

func TestProgramsSeeNoMarks(t *testing.T) {
	data, err := Encode(of[struct{ Code string }]{struct{ Code string }{"HELD"}})
	var (
		parsed of[byHand]
		raw    of[json.RawMessage]
	)
	wantError(t, string(data), errors.Join(err, Decode(data, &parsed), Decode(data, &raw)), "")
	if parsed.V.Code != "HELD" || string(raw.V) != `{"Code":"HELD"}` {
		t.Errorf("%s is read as %q and %q", data, parsed.V.Code, raw.V)
	}
}

// aged is a binary state with a field that it works out as it reads.
type aged[T any] struct {
	books
	Derived T
}

var agedBy any

func (a *aged[T]) UnmarshalBinary(data []byte) error {
	a.Derived = agedBy.(T)
	return a.books.UnmarshalBinary(data)
}

func checkAged[T any](t *testing.T, values ...T) {
	t.Helper()
	for i, then := range values {
		agedBy = then
		data, err := EncodeState(&aged[T]{books{900, 7}, then})
		agedBy = values[(i+1)%len(values)]
		wantError(t, fmt.Sprintf("%#v", then), errors.Join(err, DecodeState(data, new(aged[T]))), "")
	}
}

func TestDerivedFieldOfAnyKindStopsNoBinaryState(t *testing.T) {
	checkAged(t, "due", "overdue")
	checkAged(t, time.Unix(1e9, 0), time.Unix(2e9, 0))
	checkAged(t, nil, []string{"overdue"})
	checkAged(t, nil, map[string]bool{"overdue": true})
	checkAged(t, nil, &fee{Cents: 1})
	checkAged(t, fee{1, "due"}, fee{2, "overdue"})
}

// registry is global, and other goroutines write it.
type registry struct {
	mu    sync.Mutex
	Names map[string]string
}

func TestWhatALockGuardsIsNotWalked(t *testing.T) {
	value := reflect.ValueOf(&of[*registry]{&registry{Names: map[string]string{"a": "HELD"}}}).Elem()
	value.Interface().(of[*registry]).V.mu.Lock()
	d := digester{}
	if c := d.of(part{value: value}, 0); c.total() != 0 || !c.anyLoose() || len(holdingsOf(value, nil)) > 0 {
		t.Errorf("it has the digest %x and the holdings %v", c.total(), holdingsOf(value, nil))
	}
}

// maybe tells a null from a field that is left out.
type maybe struct {
	given bool
	value *int
}

func (m maybe) IsZero() bool                 { return !m.given }
func (m maybe) MarshalJSON() ([]byte, error) { return json.Marshal(m.value) }
func (m *maybe) UnmarshalJSON(data []byte) error {
	m.given = true
	return json.Unmarshal(data, &m.value)
}

func TestSoundTypesWithMarshalersPass(t *testing.T) {
	type sound struct {
		Int    *big.Int
		Rat    *big.Rat
		Addr   netip.Addr
		IP     net.IP
		Level  slog.Level
		At     time.Time
		Number json.Number
		Raw    json.RawMessage
		Maybe  maybe `json:",omitzero"`
		Code   string
		Seal   []byte
		Notes  map[netip.Addr]*string
	}
	const body = `{"int":123456789012345678901234567890,"rat":"1.50","addr":"::0:1","ip":"10.0.0.1","level":"warn","at":"2030-01-01T00:00:00.500+02:00",
		"number":1e2,"raw": {"a": ["HELD",	"SEVMRA==", null]},"maybe":null,"code":"WARN","seal":"HELD","notes":{"::0:2":null,"::3":"HELD"}}`
	for _, into := range []any{new(sound), new(own[sound])} {
		wantError(t, "a client's", DecodeRequest([]byte(body), into), "")
		marked, err := Encode(into)
		wantError(t, "saved", err, "")
		bare, _ := json.Marshal(into)
		for _, data := range [][]byte{marked, bare} {
			wantError(t, string(data), Decode(data, reflect.New(reflect.TypeOf(into).Elem()).Interface()), "")
		}
	}
}
