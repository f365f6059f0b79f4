package frozen

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// customs is a lenient enum, under another name in Go, whose number cannot be guessed.
type customs struct{ code int }

func (c customs) MarshalJSON() ([]byte, error) {
	if c.code == 4711 {
		return []byte(`{"regime":"bonded"}`), nil
	}
	return []byte(`{"regime":"free"}`), nil
}

func (c *customs) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := json.Unmarshal(data, &members)
	if members["regime"] == "bonded" {
		c.code = 4711
	}
	return err
}

// customsLater is a release of it that has one more name.
type customsLater customs

var regimes = map[int]string{0: "free", 4711: "bonded", 4712: "transit"}

func (c customsLater) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"regime": regimes[c.code]})
}

func (c *customsLater) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := json.Unmarshal(data, &members)
	for code, name := range regimes {
		if members["regime"] == name {
			c.code = code
		}
	}
	return err
}

func reread(t *testing.T, value, into any, want string) {
	t.Helper()
	data, err := Encode(value)
	wantError(t, "saving", err, "")
	wantError(t, string(data[:min(len(data), 200)]), Decode(data, into), want)
}

func TestAMemberThatItsWriterKeptIsNeverTakenForDerived(t *testing.T) {
	for code, want := range map[int]string{0: "", 4711: "", 4712: "as another"} {
		c := customsLater{code}
		many := append(slices.Repeat([]customsLater{{}, {4711}}, 300), c)
		reread(t, c, new(customs), want)
		reread(t, many, new([]customs), want)
		reread(t, own[[]customsLater]{many}, new(own[[]customs]), want)
		reread(t, own[[]customsLater]{many}, new([]customs), want)
		reread(t, many, new(own[[]customs]), want)
		reread(t, own[map[string]*customsLater]{map[string]*customsLater{"a/\"<": &c, "b": {}}}, new(own[map[string]customs]), want)
		reread(t, own[of[customsLater]]{of[customsLater]{c}}, new(own[of[customs]]), want)

		type byName struct {
			Regime string `json:"regime"`
		}
		reread(t, own[byName]{byName{regimes[code]}}, new(customs), want)
	}
}

// customsByDefault has made the new name its default, so it reads that the same without the member.
type customsByDefault customsLater

func (c customsByDefault) MarshalJSON() ([]byte, error) { return customsLater(c).MarshalJSON() }

func (c *customsByDefault) UnmarshalJSON(data []byte) error {
	c.code = 4712
	return (*customsLater)(c).UnmarshalJSON(data)
}

func TestADefaultThatHasChangedIsSeen(t *testing.T) {
	reread(t, customsByDefault{4712}, new(customs), "as another")
	reread(t, own[[]*customsByDefault]{[]*customsByDefault{{0}, {4711}, {4712}}}, new(own[[]customs]), "as another")
	reread(t, own[[]customsByDefault]{[]customsByDefault{{0}, {4711}}}, new(own[[]customs]), "")
}

type plainDues struct{ Owed, Days int }

// flaggedDues writes a member for its readers only on some days.
type flaggedDues plainDues

func (f flaggedDues) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		plainDues
		Late bool `json:"late,omitempty"`
	}{plainDues(f), booksDays == f.Days})
}

func (f *flaggedDues) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*plainDues)(f)) }

func TestDerivedMemberThatIsLeftOutStopsNoActor(t *testing.T) {
	readADayLater(t, &flaggedDues{900, booksDays})
	readADayLater(t, &[]flaggedDues{{900, booksDays}, {1, 0}})
	readADayLater(t, &own[map[int]flaggedDues]{map[int]flaggedDues{7: {900, booksDays}, 8: {1, booksDays}}})
}

// regimeDues is a later release of flaggedDues. Its regime is stored, though the default depends on another field.
type regimeDues struct {
	plainDues
	bonded bool
}

func (r regimeDues) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Owed": r.Owed, "Days": r.Days, "regime": map[bool]string{false: "free", true: "bonded"}[r.bonded]})
}

func (r *regimeDues) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := errors.Join(json.Unmarshal(data, &r.plainDues), json.Unmarshal(data, &members))
	r.bonded = members["regime"] == "bonded" || members["regime"] != "free" && r.Owed > 0
	return err
}

// If an earlier release dropped such a member and then changed what is owed, the regime would change with it.
func TestAMemberThatHasItsDefaultIsNotDropped(t *testing.T) {
	for _, bonded := range []bool{false, true} {
		reread(t, regimeDues{plainDues{900, 0}, bonded}, new(flaggedDues), `no field for the stored "regime"`)
	}
}

// ticket keeps its label if it is manual, and otherwise takes it from a clock that may move at any time.
type ticket labelled

var ticketClock func() int

func (k ticket) MarshalJSON() ([]byte, error) {
	if !k.Manual {
		k.text = fmt.Sprint("at ", ticketClock())
	}
	return json.Marshal(map[string]any{"Manual": k.Manual, "label": k.text})
}

func (k *ticket) UnmarshalJSON(data []byte) error { return (*labelled)(k).UnmarshalJSON(data) }

func TestNoDerivedMemberIsMarkedAsKept(t *testing.T) {
	for moves := range 16 { // after so many looks at it
		looks := 0
		ticketClock = func() int { looks++; return min(looks/(moves+1), 1) }
		data, err := Encode(own[[]ticket]{[]ticket{{false, ""}, {true, "a"}, {false, ""}}})
		ticketClock = func() int { return 2 }
		wantError(t, string(data), errors.Join(err, Decode(data, new(own[[]ticket]))), "")
	}
	readADayLater(t, &own[[]shownLine]{[]shownLine{{"a", 0, 1, false}, {"b", 5, 0, true}}})
}

// Stored values depend on these, and whatever takes the marks off must take these too.
func TestMarksOfMembersNeverChange(t *testing.T) {
	for want, value := range map[string]any{
		"{\"Owed\"\t:900,\"Days\"\t:0}":                                          flaggedDues{900, 0},
		fmt.Sprintf("{\"Owed\"\t:9,\"Days\"\t:%d,\"late\"\t\t:true}", booksDays): flaggedDues{9, booksDays},
		"{\"V\":{\"regime\"\t:\"transit\"}}":                                     of[customsLater]{customsLater{4712}},
		`{"Owed":900,"Days":0}`:                                                  plainDues{900, 0},
	} {
		data, err := Encode(value)
		if bare, _ := json.Marshal(value); err != nil || string(data) != want || !bytes.Equal(app.Unmarked(data), bare) {
			t.Errorf("got %q, %v; want %q", data, err, want)
		}
	}
}

func TestMarksOfMembersGiveWayAtALimit(t *testing.T) {
	type item struct {
		Dues       flaggedDues
		Code, Rest string
	}
	value := item{Code: "HELD"}
	bare, _ := json.Marshal(value)
	value.Rest = strings.Repeat("-", limits.Item-len(bare)-1)
	if data, err := Encode(value); err != nil || len(data) != limits.Item || !bytes.Contains(data, []byte(` "HELD"`)) {
		t.Errorf("%d bytes, %v", len(data), err)
	}
}

// priced has a method Equal that needs its price to be there.
type priced struct{ cents *int }

func (p priced) MarshalJSON() ([]byte, error) { return json.Marshal(map[string]*int{"price": p.cents}) }
func (p priced) Equal(other priced) bool      { return *p.cents == *other.cents }

func (p *priced) UnmarshalJSON(data []byte) error {
	var members map[string]*int
	err := json.Unmarshal(data, &members)
	p.cents = members["price"]
	return err
}

func TestLookingForMarksFailsNoSave(t *testing.T) {
	reread(t, priced{new(900)}, new(priced), "")

	long := own[map[string][]fee]{map[string][]fee{strings.Repeat("k", 1<<18): make([]fee, 10_000)}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reread(t, long, new(own[map[string][]fee]), "")
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 1<<30 {
		t.Errorf("many members under a long key took %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
}
