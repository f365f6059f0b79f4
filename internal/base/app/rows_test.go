package app

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestOverlaysReadAsOneMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name, model := rapid.StringMatching(`[a-c]{0,2}`), map[string]string{}
		var top Rows
		for depth := range 3 {
			var changes Overlay
			for _, name := range rapid.SliceOfN(name, 0, 12).Draw(t, "changed") {
				r := &Row{Name: name}
				if delete(model, name); rapid.Bool().Draw(t, "put") {
					r.Value, model[name] = fmt.Append(nil, depth), fmt.Sprint(depth)
				}
				changes.Set(r)
			}
			top = changes.Over(top)
			changes.Set(&Row{Name: "b", Value: []byte("too late")})
		}

		from, to, limit := name.Draw(t, "from"), name.Draw(t, "to"), rapid.IntRange(1, 13).Draw(t, "limit")
		var got, want []string
		for _, name := range slices.Sorted(maps.Keys(model)) {
			if from <= name && name < to && len(want) < limit {
				want = append(want, name+model[name])
			}
		}
		_ = top.Scan(from, to, func(r Row) bool {
			got = append(got, r.Name+string(r.Value))
			return len(got) < limit
		})
		if value, _ := top.Get(from); !slices.Equal(got, want) || string(value) != model[from] {
			t.Fatalf("scanned %q and got %q, want %q and %q", got, value, want, model[from])
		}
	})
}
