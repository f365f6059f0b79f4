package memtable

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func set(t *Table, keys ...string) {
	b := new(Batch)
	for _, key := range keys {
		b.Add(Set, []byte(key), nil)
	}
	t.Apply(b)
}

func knows(t *Table, key string) bool {
	_, closer, known := t.Get([]byte(key))
	if closer != nil {
		_ = closer.Close()
	}
	return known
}

// If a read did take a lock, the test would never end.
func TestOnlyARowOfTheActiveWindowWaitsForAWriter(t *testing.T) {
	table := New(1 << 20)
	set(table, "\x21\x01frozen")
	table.Freeze(func(*Batch) {})
	set(table, "\x21\x01active")
	table.lock(allSliced)
	defer table.unlockAll()
	table.mu.Lock()
	defer table.mu.Unlock()
	if knows(table, "\x21\x01absent") || !knows(table, "\x21\x01frozen") {
		t.Error("it has the wrong rows")
	}
}

func TestRowsWithOneHashStayApart(t *testing.T) {
	s := &newWindow().rows[0]
	keys := []string{"\x21\x00a", "\x21\x00b", "\x21\x00c", "\x22\x00a"}
	for i, key := range keys {
		s.write(key[0], Write{Set, []byte(key), []byte(key)}, 1, uint32(i+1), nil)
	}
	for _, key := range keys {
		if row := s.find(key[0], []byte(key), 1); row == nil || string(s.version(*row).value()) != key {
			t.Errorf("%q is lost", key)
		}
	}
	if s.find(0x22, []byte("\x22\x00b"), 1) != nil {
		t.Error("it finds a row that was never written")
	}
}

// A batch shows its row of the last stripe long before its last row of another is written.
func TestWhoeverHasSeenPartOfABatchGetsTheRest(t *testing.T) {
	const batches, rows, count = 100, 2000, "\x03count"
	row := func(batch uint64, i int) string { return fmt.Sprint("\x21\x01", batch, " ", i) }
	for way, read := range map[string]func(*Table) uint64{
		"get": func(table *Table) uint64 {
			value, closer, _ := table.Get([]byte(count))
			defer closer.Close()
			return binary.BigEndian.Uint64(value)
		},
		"scan": func(table *Table) (n uint64) {
			view := table.View()
			defer view.Close()
			_, changes := view.TopChanges(KindSpan(count[0]))
			for r := range changes {
				n = binary.BigEndian.Uint64(r.Value)
			}
			return n
		},
	} {
		table := New(1 << 20)
		write := func(n uint64) {
			b := new(Batch)
			b.Add(Set, []byte(count), binary.BigEndian.AppendUint64(nil, n))
			for i := range rows {
				b.Add(Set, []byte(row(n, i)), nil)
			}
			table.Apply(b)
		}
		write(0)
		var writing sync.WaitGroup
		var done atomic.Bool
		writing.Go(func() {
			defer done.Store(true)
			for n := range uint64(batches) {
				write(n + 1)
			}
		})
		for ; !done.Load(); runtime.Gosched() {
			if n := read(table); !knows(table, row(n, rows-1)) {
				t.Errorf("a %s has seen batch %d, whose last row is missing", way, n)
				break
			}
		}
		writing.Wait()
	}
}
