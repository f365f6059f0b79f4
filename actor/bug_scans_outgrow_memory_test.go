package actor_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

type archive struct{}

const documents actor.Collection[archive, string, string] = "documents"

// countedRows knows how many bytes its scans have handed out.
type countedRows struct {
	app.Overlay
	bytes int
}

func (c *countedRows) Scan(from, to string, visit func(app.Row) bool) error {
	return c.Overlay.Scan(from, to, func(r app.Row) bool {
		c.bytes += len(r.Value)
		return visit(r)
	})
}

// leaf runs whatever the test has put in onLeaf.
type leaf struct{}

var onLeaf func(*actor.Turn[archive])

func (leaf) Apply(t *actor.Turn[archive]) error {
	onLeaf(t)
	return nil
}

// No budget counts what a scan has read ahead of its loop, so that must be little. Its pages must not show.
func TestBugScansOutgrowMemory(t *testing.T) {
	types, err := actor.Registry(actor.Define("archive", actor.Holds(documents), actor.On[leaf]("leaf")))
	if err != nil {
		t.Fatal(err)
	}
	const stored, limit = 300, 250
	key := func(i int) string { return fmt.Sprintf("%03d", i) }
	for _, size := range []int{1, 1000, 60_000} {
		rows, text := new(countedRows), strings.Repeat("x", size)
		rows.Set(&app.Row{Name: app.LengthRow("documents"), Value: []byte(strconv.Itoa(stored))})
		for i := range stored {
			rows.Set(&app.Row{Name: app.ItemRow("documents", key(i)), Value: []byte(strconv.Quote(text))})
		}
		seen := 0
		onLeaf = func(turn *actor.Turn[archive]) {
			for k, v := range documents.Scan(turn, "", limit) {
				if k != key(seen) || v != text {
					t.Errorf("of %d bytes, item %d is %q: %.20q", size, seen, k, v)
					return
				}
				seen++
				if ahead := rows.bytes - seen*size; ahead > actor.MaxValueBytes {
					t.Errorf("the scan is %d bytes ahead of its loop", ahead)
					return
				}
				// The loop has the items as of the call, on later pages too.
				documents.Delete(turn, key(seen))
				documents.Put(turn, key(seen)+" and a half", "new")
			}
		}
		if _, err := types["archive"].Handlers["leaf"].Run(app.Input{Body: []byte("{}"), Rows: rows}); err != nil || seen != limit {
			t.Errorf("of %d bytes, the scan yielded %d items: %v", size, seen, err)
		}
	}
}
