//go:build openbugs

package test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/test/must"
)

// A letter of 5002eb52 is like this release's, but for keelhaul-retry-id.
func TestBugOldRefusalLetterCountsTwice(t *testing.T) {
	t.Parallel()
	for name, lacks := range map[string]string{"a control of this release": "", "one of 5002eb52": "keelhaul-retry-id"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.configure(servers + "sources:\n" + tollsBy("in"))
			w.run()
			w.produce(record("k", "{}", "in", "north"))
			letter := w.wantDead("k:refused")[0]
			letter.Headers = slices.DeleteFunc(letter.Headers, func(h kgo.RecordHeader) bool { return h.Key == lacks })
			w.keelhaul("send", "gate/north", "open", "{}")
			w.produce(withoutID(letter), withoutID(letter))
			w.wantCommitted(3)
			reader := w.client()
			defer reader.Close()
			var gate struct{ Trucks int }
			must.Do(t, json.Unmarshal(must.Get(reader.Read(t.Context(), "gate", "north")).State, &gate))
			if gate.Trucks != 1 {
				t.Errorf("the refused record has counted %d times", gate.Trucks)
			}
		})
	}
}
