package frozen

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
)

// A tour has a cycle.
type (
	tour[Stop any] struct {
		Stop Stop
		back *tour[Stop]
	}
	touring[Stop any] struct{ Tour *tour[Stop] }
)

func (t *touring[Stop]) MarshalBinary() ([]byte, error) {
	return (&gobbed[Stop]{t.Tour.Stop}).MarshalBinary()
}

func (t *touring[Stop]) UnmarshalBinary(form []byte) error {
	var stop gobbed[Stop]
	err := stop.UnmarshalBinary(form)
	*t = touringOf(stop.V)
	return err
}

func touringOf[Stop any](stop Stop) touring[Stop] {
	t := &tour[Stop]{Stop: stop}
	t.back = t
	return touring[Stop]{t}
}

func TestBugBackPointerLeavesAFieldUnguarded(t *testing.T) {
	type (
		before struct{ Port int }
		after  struct{ Port, Fee int }
	)
	wantFateFromVersion9(t, added, touringOf(after{1, 250}), new(touring[before]))
	wantFate(t, fits, touringOf(after{1, 0}), new(touring[before]))
	wantFate(t, fits, touringOf(before{1}), new(touring[after]))
}

type (
	seaport struct {
		Code string
		Next []*seaport
	}
	// A portOfCall points into a constant table, and is written as its port's code.
	portOfCall struct{ at *seaport }
	// A bareList is written as its elements, under no name that a shape knows.
	bareList[T any] struct{ elements []T }

	voyageWith[T any] struct {
		Call  portOfCall
		Lines bareList[T]
	}
	lineWithPlainLimit struct {
		Limit int `json:",omitempty"`
	}
)

var seaports = map[string]*seaport{"mesh": meshOfPorts(12)}

// meshOfPorts returns one of some ports that all lead to each other.
func meshOfPorts(n int) *seaport {
	all := make([]*seaport, n)
	for i := range all {
		all[i] = &seaport{Code: "mesh", Next: all}
	}
	return all[0]
}

func (p portOfCall) MarshalJSON() ([]byte, error) { return json.Marshal(p.at.Code) }

func (p *portOfCall) UnmarshalJSON(data []byte) error {
	var code string
	err := json.Unmarshal(data, &code)
	p.at = seaports[code]
	return err
}

func (l bareList[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"all": l.elements})
}

func (l *bareList[T]) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, &struct{ All *[]T }{&l.elements})
}

func voyageTo(port string, limit *int) voyageWith[lineWithOptionalLimit] {
	return voyageWith[lineWithOptionalLimit]{portOfCall{seaports[port]}, bareList[lineWithOptionalLimit]{[]lineWithOptionalLimit{{limit}}}}
}

func TestBugConstantGraphHidesLaterNils(t *testing.T) {
	if got, _ := checkedFate(t, voyageTo("mesh", nil), new(voyageWith[lineWithPlainLimit])); got == fits {
		t.Error("after a graph, an omitted nil is read as zero")
	}
}

// A chained is a linked list, stored as a slice.
type (
	chained[Stop any]   struct{ head *chainLink[Stop] }
	chainLink[Stop any] struct {
		stop Stop
		next *chainLink[Stop]
	}
)

func chainOf[Stop any](stops []Stop) (c chained[Stop]) {
	end := &c.head
	for _, stop := range stops {
		*end = &chainLink[Stop]{stop: stop}
		end = &(*end).next
	}
	return c
}

func (c *chained[Stop]) MarshalBinary() ([]byte, error) {
	var stops gobbed[of[[]Stop]]
	for link := c.head; link != nil; link = link.next {
		stops.V.V = append(stops.V.V, link.stop)
	}
	return stops.MarshalBinary()
}

func (c *chained[Stop]) UnmarshalBinary(form []byte) error {
	var stops gobbed[of[[]Stop]]
	err := stops.UnmarshalBinary(form)
	*c = chainOf(stops.V.V)
	return err
}

func TestBugLongListLeavesAFieldUnguarded(t *testing.T) {
	stops := make([]ownedBy[int, int], 600)
	wantFateFromVersion9(t, fits, chainOf(stops), new(chained[of[int]]))
	wantFateFromVersion9(t, fits, chainOf(make([]of[int], 600)), new(chained[ownedBy[int, int]]))
	stops[599].Owner = 250
	wantFateFromVersion9(t, added, chainOf(stops), new(chained[of[int]]))

	refunds := make([]of[*ownedBy[int, int]], 600)
	refunds[599].V = &ownedBy[int, int]{900, 0}
	wantFateFromVersion9(t, fits, chainOf(refunds), new(chained[of[*of[int]]]))
	refunds[599].V.Owner = 250
	wantFateFromVersion9(t, added, chainOf(refunds), new(chained[of[*of[int]]]))
}

// regimeList is a list of a lenient enum, whose names are [regimeNames].
type (
	regimeList  struct{ Entries []regimeEntry }
	regimeEntry struct{ code int }
)

// regimeOrder says how the running release writes that.
var regimeOrder string

// place is where an element is written.
func (r regimeList) place(i int) int {
	switch n := len(r.Entries); regimeOrder {
	case "newest first":
		return n - 1 - i
	case "rotated":
		return (i + 1) % n
	}
	return i
}

// tidied is the list as the program keeps it.
func (r regimeList) tidied() regimeList {
	r.Entries = slices.Clone(r.Entries)
	if regimeOrder == "sorted" || regimeOrder == "a set" {
		slices.SortFunc(r.Entries, func(a, b regimeEntry) int { return a.code - b.code })
	}
	if regimeOrder == "a set" {
		r.Entries = slices.Compact(r.Entries)
	}
	return r
}

func (r regimeList) MarshalJSON() ([]byte, error) {
	r = r.tidied()
	entries := make([]map[string]string, len(r.Entries))
	for i, entry := range r.Entries {
		entries[r.place(i)] = map[string]string{"regime": regimeNames[entry.code]}
	}
	return json.Marshal(map[string]any{"Entries": entries})
}

func (r *regimeList) UnmarshalJSON(data []byte) error {
	var read struct{ Entries []map[string]any }
	err := json.Unmarshal(data, &read)
	r.Entries = make([]regimeEntry, len(read.Entries))
	for i := range r.Entries {
		for code, name := range regimeNames {
			if read.Entries[r.place(i)]["regime"] == name {
				r.Entries[i].code = code
			}
		}
	}
	if regimeOrder == "the first is required" && read.Entries[0]["regime"] == nil {
		return errors.New("it has no regime")
	}
	return err
}

// Every list of three is saved, and read by a release that has only the first names.
func TestBugReorderedListLosesMarks(t *testing.T) {
	codes := []int{0, 4711, 4712, 4713}
	for _, names := range [][]string{{"free", "bonded", "transit", "inward"}, {"T0", "T1", "T8", "T9"}, {"T1", "T2", "T5", "T7"}} {
		for _, regimeOrder = range []string{"as it is", "newest first", "rotated", "sorted", "a set", "the first is required"} {
			misread := 0
			for n := range 4 * 4 * 4 {
				saved := regimeList{[]regimeEntry{{codes[n%4]}, {codes[n/4%4]}, {codes[n/16]}}}.tidied()
				regimeNames = map[int]string{0: names[0], 4711: names[1], 4712: names[2], 4713: names[3]}
				data, err := Encode(saved)
				wantError(t, "saving", err, "")
				for lacks := 3; lacks > 0; lacks-- {
					delete(regimeNames, codes[lacks])
					var read regimeList
					if err := Decode(data, &read); !slices.ContainsFunc(saved.Entries, func(e regimeEntry) bool { return e.code >= codes[lacks] }) {
						wantError(t, string(data), err, "")
					} else if err == nil {
						misread++
						t.Logf("%q is read as %v", data, read)
					}
				}
			}
			if misread > 0 {
				t.Errorf("%s, %v: %d lists are read as others", regimeOrder, names, misread)
			}
		}
	}
}

func TestBugSetReordersAList(t *testing.T) {
	// A set is written in any order. With so many stops, that is never the stored one.
	var route []string
	for stop := 'z'; stop >= 'a'; stop-- {
		route = append(route, string(stop))
	}
	if got, _ := checkedFate(t, of[[]string]{route}, new(of[set])); got == fits {
		t.Error("an old host reorders a list")
	}
}
