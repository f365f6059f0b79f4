package frozen

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"testing"
)

// voyage has a field that it works out as it reads, in a struct that has a stored one too.
type voyage struct {
	Leg struct {
		Port uint32
		Days int
	}
}

func (v *voyage) MarshalBinary() ([]byte, error) { return putWords(v.Leg.Port) }

func (v *voyage) UnmarshalBinary(data []byte) error {
	v.Leg.Port, v.Leg.Days = word(data, 0), booksDays
	return nil
}

// If one digest covered both fields, the next day would look like a change to the binary form.
func TestBugNestedDerivedFieldStopsActor(t *testing.T) {
	var v voyage
	v.Leg.Port, v.Leg.Days = 7, booksDays
	data, err := EncodeState(&v)
	if err != nil {
		t.Fatal(err)
	}
	booksDays++
	if err := DecodeState(data, new(voyage)); err != nil {
		t.Errorf("a day later it cannot be read: %v", err)
	}
}

// stage has two stored fields, and two that are derived.
type stage struct {
	Owed, Paid uint32
	Days       int
	Late       *fee
	Next       []stage
}

// route holds stages in every way. Its form is Owed and Paid, unless a release has changed that.
type route struct {
	Plain   stage
	Pointer *stage
	List    []stage
	ByPort  map[string]stage
	Any     any
	Global  *stage
}

var routeRelease struct {
	days    int
	swapped string // the field in which Owed and Paid have changed places
	forgets bool   // Paid is no longer kept
	grown   bool
	global  *stage
}

func (r *route) MarshalBinary() ([]byte, error) {
	var words []uint32
	for i, s := range []stage{r.Plain, *r.Pointer, r.List[0], r.List[1], r.List[1].Next[0], r.ByPort["a"], r.Any.(stage)} {
		if routeRelease.forgets {
			s.Paid = 0
		} else if routeRelease.swapped == routeFields[i] {
			s.Owed, s.Paid = s.Paid, s.Owed
		}
		words = append(words, s.Owed, s.Paid)
	}
	if routeRelease.grown {
		words = append(words, 0)
	}
	return putWords(words...)
}

var routeFields = []string{"Plain", "Pointer", "first", "List", "Next", "ByPort", "Any"}

func (r *route) UnmarshalBinary(data []byte) error {
	s := make([]stage, len(routeFields))
	for i := range s {
		s[i] = stage{Owed: word(data, 2*i), Paid: word(data, 2*i+1), Days: routeRelease.days}
		if routeRelease.forgets {
			s[i].Paid = 0
		} else if routeRelease.swapped == routeFields[i] {
			s[i].Owed, s[i].Paid = s[i].Paid, s[i].Owed
		}
		if routeRelease.days > 0 {
			s[i].Late = &fee{Cents: 5}
		}
	}
	s[3].Next = []stage{s[4]}
	*r = route{s[0], &s[1], []stage{s[2], s[3]}, map[string]stage{"a": s[5]}, s[6], routeRelease.global}
	return nil
}

func TestOnlyTheDerivedPartsOfAFieldAreExcused(t *testing.T) {
	release, first := &routeRelease, routeRelease
	defer func() { *release = first }()
	form, _ := putWords(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14)
	for _, days := range [][2]int{{0, 1}, {1, 2}, {2, 0}} {
		*release = first
		release.days = days[0]
		var r route
		wantError(t, "read", r.UnmarshalBinary(form), "")
		data, err := EncodeState(&r)
		release.days, release.global = days[1], &stage{Days: 9}
		wantError(t, days, errors.Join(err, DecodeState(data, new(route))), "")
		if release.global.Days != 9 {
			t.Error("something global was changed")
		}
		release.grown = true
		wantError(t, "the form has grown", DecodeState(data, new(route)), "")
		release.grown = false
		for _, release.swapped = range routeFields {
			wantError(t, release.swapped, DecodeState(data, new(route)), "as another value")
		}
		release.swapped, release.forgets = "", true
		wantError(t, "no longer kept", DecodeState(data, new(route)), "as another value")
	}
}

// ledger writes a map in any order.
type ledger struct {
	Owed map[uint32]uint32
	Days int
}

func (l *ledger) MarshalBinary() ([]byte, error) {
	var words []uint32
	for customer, cents := range l.Owed {
		words = append(words, customer, cents)
	}
	return putWords(words...)
}

func (l *ledger) UnmarshalBinary(data []byte) error {
	*l = ledger{map[uint32]uint32{}, booksDays}
	for i := 0; 4*i < len(data); i += 2 {
		l.Owed[word(data, i)] = word(data, i+1)
	}
	return nil
}

// Two releases of some flags. To disturb them only changes the order of their bytes.
type (
	flags         struct{ Of [2]struct{ Held bool } }
	flagsReversed flags
)

func (f *flags) MarshalBinary() ([]byte, error) { return binary.Append(nil, binary.BigEndian, f.Of) }

func (f *flags) UnmarshalBinary(data []byte) error {
	f.Of[0].Held, f.Of[1].Held = data[0] == 1, data[1] == 1
	return nil
}

func (f *flagsReversed) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.BigEndian, []bool{f.Of[1].Held, f.Of[0].Held})
}

func (f *flagsReversed) UnmarshalBinary(data []byte) error {
	f.Of[1].Held, f.Of[0].Held = data[0] == 1, data[1] == 1
	return nil
}

func TestDerivedFieldStopsNoFormThatVaries(t *testing.T) {
	l := ledger{map[uint32]uint32{}, booksDays}
	for customer := range uint32(100) {
		l.Owed[customer] = 900 + customer
	}
	data, err := EncodeState(&l)
	booksDays++
	wantError(t, "a day later", errors.Join(err, DecodeState(data, new(ledger))), "")

	var f flags
	f.Of[0].Held = true
	data, err = EncodeState(&f)
	wantError(t, "flags that have changed places", errors.Join(err, DecodeState(data, new(flagsReversed))), `"Of.Held"`)
}

// stopPlan steps by the difference of its first two days, which a save's tries must not make zero or less.
type stopPlan struct {
	Owner string
	days  []int
}

var stopPlanLoops int

func (p stopPlan) MarshalJSON() ([]byte, error) {
	var stops []map[string]int
	for _, day := range p.days {
		stops = append(stops, map[string]int{"day": day})
	}
	return json.Marshal(map[string]any{"Owner": p.Owner, "stops": stops})
}

func (p *stopPlan) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner string
		Stops []struct{ Day int }
	}
	err := json.Unmarshal(data, &read)
	*p = stopPlan{Owner: read.Owner}
	for _, stop := range read.Stops {
		p.days = append(p.days, stop.Day)
	}
	if len(p.days) >= 2 && p.days[1] <= p.days[0] {
		stopPlanLoops++ // stepping towards a later day would never end
	}
	return err
}

func TestBugSaveProbeHangsOnADifference(t *testing.T) {
	stopPlanLoops = 0
	for day := 1; day <= 30; day++ {
		if _, err := EncodeState(&stopPlan{"acme", []int{day, day + 1}}); err != nil {
			t.Fatal(err)
		}
	}
	if stopPlanLoops > 0 {
		t.Errorf("the saves began %d loops that would not end", stopPlanLoops)
	}
}
