package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// MaxSchemasBytes bounds a cluster's record of schemas, of which every node has a copy.
const MaxSchemasBytes = 4 << 20

// Forget asks for a schema to be retired from the record.
type Forget struct {
	Schema string `json:"schema"` // its place, "@" and the start of its id
	// Force retires it although stored values have it.
	Force bool `json:"force,omitempty"`
}

// Unreadable is the stored values of one place that a build cannot read. They wait, and are left as they are.
type Unreadable struct {
	Place string `json:"place"`
	// Count is an estimate from a sample, unless Exact.
	Count int64 `json:"count"`
	Exact bool  `json:"exact"`
	// Actor is where one of them is, and Why the reason that it cannot be read.
	Actor string `json:"actor"`
	Why   string `json:"why"`
}

func (u Unreadable) String() string {
	about, noun := "about ", "values"
	if u.Exact {
		about = ""
	}
	if u.Count == 1 {
		noun = "value"
	}
	return fmt.Sprintf("%s%d %s of %s, as in %q: %s", about, u.Count, noun, u.Place, u.Actor, u.Why)
}

// SumUnreadable gives one count for each place.
func SumUnreadable(all []Unreadable) (sums []Unreadable) {
	for _, u := range all {
		if i := slices.IndexFunc(sums, func(s Unreadable) bool { return s.Place == u.Place }); i >= 0 {
			sums[i].Count, sums[i].Exact = sums[i].Count+u.Count, sums[i].Exact && u.Exact
		} else {
			sums = append(sums, u)
		}
	}
	slices.SortFunc(sums, func(a, b Unreadable) int { return strings.Compare(a.Place, b.Place) })
	return sums
}

// Unreadable sums up what the nodes host and cannot read. It names those nodes, and the ones that are still looking.
func (v *Vitals) Unreadable() (sums []Unreadable, on, looking []string) {
	unreported := slices.ContainsFunc(v.Shards, func(s ShardVitals) bool { return s.Host == "" }) // as while it is handed over
	for _, name := range slices.Sorted(maps.Keys(v.Reports)) {
		if r := v.Reports[name]; len(r.Unreadable) > 0 {
			sums, on = append(sums, r.Unreadable...), append(on, name)
		} else if r.Surveying || r.Suspects && unreported {
			looking = append(looking, name)
		}
	}
	return SumUnreadable(sums), on, looking
}
