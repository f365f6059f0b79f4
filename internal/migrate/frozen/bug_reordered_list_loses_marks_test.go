package frozen

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
)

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
