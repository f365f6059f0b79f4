package disk

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type countingGate struct{ entries, inside int }

func (g *countingGate) Enter() { g.entries, g.inside = g.entries+1, g.inside+1 }

func (g *countingGate) Close() error {
	g.inside--
	return nil
}

func TestOnlyReadsOfFilesAndOfLargeRowsEnterTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		writeOut(t, d, func(b *Batch) {
			for _, key := range []string{"\x21a", "\x21z", "\x24a"} {
				b.Set([]byte(key), []byte("flushed"))
			}
		})
		commit(t, d, "\x21small", noise(smallRow))
		commit(t, d, "\x21large", noise(smallRow+1))
		for _, c := range []struct {
			what, key     string
			size, entries int
		}{
			{"a new id, whose filter is not cached", "\x21new", 0, 1},
			{"a new id", "\x21new", 0, 0},
			{"a small row in memory", "\x21small", smallRow, 0},
			{"a large row in memory", "\x21large", smallRow + 1, 1},
			{"a row in a run", "\x21a", len("flushed"), 1},
			{"a row in a table", "\x24a", len("flushed"), 1},
			{"a row that may be in a table", "\x24b", 0, 1},
		} {
			gate := new(countingGate)
			value, closer, err := d.DB.GetThrough(gate, []byte(c.key))
			if len(value) != c.size || gate.entries != c.entries || errors.Is(err, ErrNotFound) != (c.size == 0) {
				t.Errorf("%s: %d bytes and %d entries: %v", c.what, len(value), gate.entries, err)
			}
			if err == nil {
				if gate.inside != c.entries {
					t.Errorf("%s: it has left the gate while its row is in use", c.what)
				}
				must(t, closer.Close())
			}
			if gate.inside != 0 {
				t.Errorf("%s: %d are inside afterwards", c.what, gate.inside)
			}
		}
	})
}
