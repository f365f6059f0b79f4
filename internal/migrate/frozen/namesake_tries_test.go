package frozen

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

// ratedRegime is a lenient enum whose default is 1. Its rate is written beside it, for readers.
type ratedRegime struct{ code int }

func (r ratedRegime) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"regime": regimeNames[r.code], "percent": map[int]int{1: 20, 2: 20}[r.code] * min(len(regimeNames[r.code]), 1)})
}

func (r *ratedRegime) UnmarshalJSON(data []byte) error {
	var read map[string]any
	err := json.Unmarshal(data, &read)
	r.code = 1
	for code, name := range regimeNames {
		if read["regime"] == name {
			r.code = code
		}
	}
	return err
}

func TestEnumAtOneThatShowsTwiceDoesNotPassForDerived(t *testing.T) {
	regimeNames = map[int]string{0: "exempt", 1: "standard"}
	var read ratedRegime
	if Decode([]byte(`{"percent":20,"regime":"deferred"}`), &read) == nil { // as it was stored before there were marks
		t.Errorf("it is read as %q", regimeNames[read.code])
	}
}

// cappedCodes has codes of two digits at most. It takes one that is not among [regimeNames] for 0.
type cappedCodes struct {
	Owner string
	codes []int
}

func (c cappedCodes) MarshalJSON() ([]byte, error) {
	var entries []map[string]int
	for _, code := range c.codes {
		entries = append(entries, map[string]int{"procedure": code})
	}
	return json.Marshal(map[string]any{"Owner": c.Owner, "entries": entries})
}

func (c *cappedCodes) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner   string
		Entries []map[string]any
	}
	err := json.Unmarshal(data, &read)
	*c = cappedCodes{read.Owner, make([]int, len(read.Entries))}
	for i, entry := range read.Entries {
		if code, _ := entry["procedure"].(float64); code > 99 {
			return errors.New("it is no code")
		} else if regimeNames[int(code)] != "" {
			c.codes[i] = int(code)
		}
	}
	return err
}

func TestNamesakesAtTheEndOfTheirRangeAreKept(t *testing.T) {
	regimeNames = map[int]string{71: "bonded", 99: "other"}
	data, err := Encode(cappedCodes{"acme", []int{71, 99}})
	wantError(t, "saving", err, "")
	regimeNames = nil
	var read cappedCodes
	if Decode(data, &read) == nil {
		t.Errorf("an earlier release reads %q as %v", data, read.codes)
	}
}

// fussyRoute has a lenient enum, and stops of which only the first must have a name. Its Equal expects that all have one.
type fussyRoute struct {
	code  int
	stops []*string
}

func (r fussyRoute) Equal(other fussyRoute) bool {
	return r.code == other.code && slices.EqualFunc(r.stops, other.stops, func(a, b *string) bool { return *a == *b })
}

func (r fussyRoute) MarshalJSON() ([]byte, error) {
	var via []map[string]*string
	for _, stop := range r.stops {
		via = append(via, map[string]*string{"port": stop})
	}
	return json.Marshal(map[string]any{"regime": regimeNames[r.code], "via": via})
}

func (r *fussyRoute) UnmarshalJSON(data []byte) error {
	var read struct {
		Regime any
		Via    []map[string]any
	}
	err := json.Unmarshal(data, &read)
	*r = fussyRoute{stops: make([]*string, len(read.Via))}
	for code, name := range regimeNames {
		if read.Regime == name {
			r.code = code
		}
	}
	for i, stop := range read.Via {
		if name, ok := stop["port"].(string); ok {
			r.stops[i] = &name
		} else if i == 0 {
			return errors.New("it starts nowhere")
		}
	}
	return err
}

func TestPanicInATryOfOneNamesakeLosesNoMark(t *testing.T) {
	regimeNames = map[int]string{0: "free", 4711: "bonded"}
	data, err := Encode(fussyRoute{4711, []*string{new("Oslo"), new("Riga")}})
	wantError(t, "saving", err, "")
	delete(regimeNames, 4711)
	if Decode(data, new(fussyRoute)) == nil {
		t.Errorf("an earlier release reads %q as free", data)
	}
}

// statement keeps one balance beside its lines, and writes it in the line at statementAt. The others follow from it, and bear interest.
type statement struct {
	Lines   []struct{ Fee int }
	opening int
}

var (
	statementAt     int
	statementQuoted bool
)

func (s statement) MarshalJSON() ([]byte, error) {
	var lines []map[string]any
	for i, line := range s.Lines {
		var balance any = s.opening + (i-statementAt)*(booksDays+line.Fee)
		if statementQuoted {
			balance = fmt.Sprint(balance)
		}
		lines = append(lines, map[string]any{"Fee": line.Fee, "balance": balance})
	}
	return json.Marshal(map[string]any{"Lines": lines})
}

func (s *statement) UnmarshalJSON(data []byte) error {
	var (
		fees     struct{ Lines []struct{ Fee int } }
		balances struct{ Lines []struct{ Balance any } }
	)
	if err := errors.Join(json.Unmarshal(data, &fees), json.Unmarshal(data, &balances)); err != nil || len(fees.Lines) <= statementAt {
		return errors.New("it is no statement")
	}
	s.Lines = fees.Lines
	s.opening, _ = strconv.Atoi(fmt.Sprint(balances.Lines[statementAt].Balance))
	return nil
}

func TestBalanceThatIsKeptBesideItsListStopsNoActor(t *testing.T) {
	for _, lines := range []int{3, 400} {
		for _, statementAt = range []int{0, 1, lines - 1} {
			for _, statementQuoted = range []bool{false, true} {
				t.Run(fmt.Sprint(statementAt, " of ", lines, " ", statementQuoted), func(t *testing.T) {
					readADayLater(t, &statement{slices.Repeat([]struct{ Fee int }{{50}}, lines), 90000})
				})
			}
		}
	}
}

// strictDues refuses a repeated name, and then tries the bare number that an earlier release stored.
type strictDues struct{ cents int }

func (d strictDues) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"amount": d.cents, "late": booksDays, "mood": []string{"calm", "cross"}[booksDays%2]})
}

func (d *strictDues) UnmarshalJSON(data []byte) error {
	var read struct{ Amount int }
	if !jsontext.Value(data).IsValid() || json.Unmarshal(data, &read) != nil {
		return json.Unmarshal(data, &d.cents)
	}
	d.cents = read.Amount
	return nil
}

func TestObjectionToARepeatedNameKeepsNoMember(t *testing.T) { readADayLater(t, &strictDues{900}) }

// sharedWire is written and read through one struct, until a release sets wireMended.
type sharedWire struct{ cents int }

var wireMended bool

func (w sharedWire) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]int{"amount": w.cents, "late": booksDays})
}

func (w *sharedWire) UnmarshalJSON(data []byte) error {
	var read struct{ Amount int }
	if err := json.Unmarshal(data, new(struct{ Amount, Late int })); err != nil && !wireMended {
		return err
	}
	err := json.Unmarshal(data, &read)
	w.cents = read.Amount
	return err
}

func TestReleaseThatIgnoresADerivedNumberFreesItsActor(t *testing.T) {
	wireMended = false
	data, err := Encode(sharedWire{900})
	booksDays, wireMended = booksDays+1, true
	wantError(t, string(data), errors.Join(err, Decode(data, new(sharedWire))), "")
}

// twoForms falls back on the form of an earlier release, if it cannot read its own. It may write its port as a name.
type twoForms[P comparable] struct {
	port     P
	interval int
	days     []int
}

func (s twoForms[P]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"from": s.port, "every_days": s.interval})
}

func (s *twoForms[P]) UnmarshalJSON(data []byte) error {
	var (
		read struct {
			From  P
			Every int `json:"every_days"`
		}
		earlier struct{ Weeks int }
	)
	if json.Unmarshal(data, &read) == nil {
		*s = twoForms[P]{port: read.From, interval: read.Every}
	} else if err := json.Unmarshal(data, &earlier); err == nil {
		*s = twoForms[P]{interval: 7 * earlier.Weeks}
	} else {
		return err
	}
	s.days = stepsUntil(0, 14, s.interval)
	return nil
}

func TestSaveSendsNoUnmarshalerToItsEarlierForm(t *testing.T) {
	wantSaveToEnd(t, twoForms[string]{"Oslo", 7, []int{0, 7, 14}})
	wantSaveToEnd(t, twoForms[int]{47, 7, []int{0, 7, 14}})
}

// bands steps by the difference of its first two weights, in tenths.
type bands struct {
	Owner  string
	tonnes []float64
}

func (b bands) MarshalJSON() ([]byte, error) {
	var limits []map[string]float64
	for _, limit := range b.tonnes {
		limits = append(limits, map[string]float64{"up_to": limit})
	}
	return json.Marshal(map[string]any{"Owner": b.Owner, "limits": limits})
}

func (b *bands) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner  string
		Limits []map[string]any
	}
	err := json.Unmarshal(data, &read)
	*b = bands{Owner: read.Owner}
	for _, limit := range read.Limits {
		tonnes, _ := limit["up_to"].(float64)
		b.tonnes = append(b.tonnes, tonnes)
	}
	stepsUntil(0, 100, int(10*(b.tonnes[1]-b.tonnes[0])+0.5))
	return err
}

func TestSaveKeepsFractionsInOrder(t *testing.T) {
	for _, tonnes := range [][]float64{{0.5, 0.9}, {9.5, 9.9}, {1.5, 1.99}} {
		wantSaveToEnd(t, bands{"acme", tonnes})
	}
}

// datedCalls keeps its first day and its step beside its list, and writes them as dates.
type datedCalls struct {
	Calls       []struct{ Port string }
	first, step int
}

func (c datedCalls) MarshalJSON() ([]byte, error) {
	var calls []map[string]string
	for i, call := range c.Calls {
		calls = append(calls, map[string]string{"at": call.Port, "on": fmt.Sprintf("2027-01-%02d", c.first+i*c.step)})
	}
	return json.Marshal(map[string]any{"Calls": calls})
}

func (c *datedCalls) UnmarshalJSON(data []byte) error {
	var read struct{ Calls []struct{ At, On string } }
	if err := json.Unmarshal(data, &read); err != nil {
		return err
	}
	*c = datedCalls{}
	days := make([]int, len(read.Calls))
	for i, call := range read.Calls {
		c.Calls = append(c.Calls, struct{ Port string }{call.At})
		_, _ = fmt.Sscanf(call.On, "2027-01-%d", &days[i])
	}
	c.first, c.step = days[0], days[1]-days[0]
	stepsUntil(0, 14, c.step)
	return nil
}

func TestSaveKeepsDatesInOrder(t *testing.T) {
	for day := 1; day < 28; day++ {
		wantSaveToEnd(t, datedCalls{[]struct{ Port string }{{"Oslo"}, {"Riga"}, {"Kiel"}}, day, 1})
	}
}
