package runs

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var modelSeeds = flag.Uint64("seeds", 12, "how many random histories to hold against the model")

// draws makes the rows and spans of a random history.
type draws struct {
	*rand.Rand
	keys int // of each kind
}

func (d draws) key() string {
	return fmt.Sprintf("%c%d", 'a'+d.IntN(3), d.IntN(d.keys)) + []string{"", "", "\x00"}[d.IntN(3)]
}

func (d draws) noise(size int) string {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(d.Uint32())
	}
	return string(b)
}

func (d draws) rows(n int, deletions bool) rows {
	r := rows{}
	for range n {
		switch key := d.key(); {
		case deletions && d.IntN(5) == 0:
			r[key] = deletion
		case d.IntN(100) == 0:
			r[key] = d.noise(largeValue + d.IntN(2))
		case d.IntN(2) == 0:
			r[key] = strings.Repeat(d.noise(4), d.IntN(200))
		default:
			r[key] = d.noise(d.IntN(40))
		}
	}
	return r
}

func (d draws) span() Span {
	a, b := d.key(), d.key()
	if d.IntN(4) > 0 {
		b = a[:2] + b[2:]
	}
	return Span{[]byte(min(a, b)), []byte(max(a, b))}
}

// roam moves an iterator and the model's about, side by side.
func (d draws) roam(t *testing.T, m moment) {
	span := d.span()
	if d.IntN(3) == 0 {
		span.End = nil
	}
	got, want := m.iter(span), m.want.iter(span)
	defer got.Close()
	for range 30 {
		var found, exists bool
		key, move := []byte(d.key()), d.IntN(8)
		switch move {
		case 0:
			found, exists = got.SeekGE(key), want.SeekGE(key)
		case 1:
			found, exists = got.SeekLT(key), want.SeekLT(key)
		case 2:
			found, exists = got.Last(), want.Last()
		case 3, 4:
			found, exists = got.Prev(), want.Prev()
		default:
			found, exists = got.Next(), want.Next()
		}
		if must(t, got.Error()); found != exists || found && !bytes.Equal(got.Key(), want.Key()) {
			t.Fatalf("move %d with %q in %q does not end at row %d of %q", move, key, span, want.at, want.keys)
		}
		if wrong, err := m.checkGet(string(key)); wrong != nil || err != nil {
			t.Fatal(wrong, err)
		}
	}
}

// checkPurged looks at all that the files hold, in a piece or not.
func (r *rig) checkPurged(spans []Span) {
	seen := map[string]bool{}
	for f := range r.current.Load().placements() {
		c := fileCursor{file: f}
		for found, _ := c.seek(nil); found; found, _ = c.next() {
			if slices.ContainsFunc(spans, func(s Span) bool { return s.contains(c.key) }) {
				if _, live := r.want[string(c.key)]; !live || seen[string(c.key)] {
					r.t.Fatalf("a dead row of %q has outlived its purge", c.key)
				}
				seen[string(c.key)] = true
			}
		}
	}
}

// Changes also come in the middle of rewrites, and the power is cut before writes of every sort.
func TestRunsKeepToThePlainModel(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := draws{rand.New(rand.NewPCG(seed, 1)), []int{30, 300, 1000}[seed%3]}
			r := newRig(t, []int64{1 << 10, 12 << 10, 40 << 10, 1 << 20}[seed%4], d.rows(d.IntN(2)*d.keys, false))
			change := func() {
				var c Change
				for d.IntN(4) == 0 {
					c.Deleted, c.Replaces = append(c.Deleted, d.span()), d.IntN(2) == 0
				}
				written := d.rows(1+d.IntN(1+d.IntN(d.keys)), true)
				if c.Replaces && d.IntN(4) > 0 {
					written = written.iter(c.Deleted[0]).rows
				}
				r.commit(c, written)
			}
			cutPower := func() *rig {
				return r.restarted(r.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.IntN(3), RNG: rand.New(rand.NewPCG(d.Uint64(), 0))}))
			}
			var held []moment
			for range 100 {
				op := d.IntN(20)
				rewriting := op >= 10
				r.beforeWrite = func() {
					if d.IntN(4*len(r.list)+4) == 0 {
						cutPower().now().checkAndRelease(t)
					}
					if rewriting && len(r.editing) == 0 && d.IntN(8) == 0 {
						rewriting = false
						change()
					}
				}
				switch {
				case op < 7:
					change()
				case op < 9:
					held = append(held, r.now())
				case op < 10:
					r.beforeWrite = nil
					r = cutPower()
				case op < 12:
					r.adopt()
				case op < 13:
					spans := []Span{d.span(), d.span(), d.span()}
					must(t, r.Purge(t.Context(), spans, hasRoom))
					if rewriting && !r.current.Load().beneath { // nothing has died since it began
						r.checkPurged(spans)
					}
				default:
					for range 1 + d.IntN(len(r.list)+1) {
						r.step(Room{Bytes: ample.Bytes, Short: op == 13})
					}
				}
				r.beforeWrite = nil
				now := r.now()
				d.roam(t, now)
				now.checkAndRelease(t)
			}
			for _, m := range held {
				d.roam(t, m)
				m.checkAndRelease(t)
			}
			for r.adopt() {
			}
			r.settle(ample)
			last := r.now()
			must(t, r.Verify(t.Context()))
			if listed, kept := slices.Sorted(maps.Keys(last.Files())), slices.Sorted(maps.Keys(r.contents())); !slices.Equal(listed, kept) || len(r.beneath) > 0 {
				t.Errorf("it lists %q, keeps %q, and has %d rows beneath", listed, kept, len(r.beneath))
			}
			last.checkAndRelease(t)
		})
	}
}
