package memtable

import (
	"runtime"
	"slices"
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

func TestWhoeverHasSeenPartOfABatchGetsTheRest(t *testing.T) {
	const first, rest = "\x03first", "\x21\x01rest"
	for way, sees := range map[string]func(*Table) bool{
		"get": func(table *Table) bool { return knows(table, first) },
		"scan": func(table *Table) bool {
			view := table.View()
			defer view.Close()
			_, changes := view.TopChanges(Span{[]byte(first), []byte(first + "z")})
			return len(slices.Collect(changes)) == 1
		},
	} {
		table, b := New(1<<20), new(Batch)
		b.Add(Set, []byte(first), nil)
		b.Add(Set, []byte(rest), nil)
		seq := table.begin(b)
		if !sees(table) {
			t.Fatalf("a %s does not see the batch's first row", way)
		}
		found := make(chan bool)
		go func() { found <- knows(table, rest) }()
		for range 1000 {
			runtime.Gosched()
		}
		table.finish(b, seq)
		if !<-found {
			t.Errorf("a %s has seen the batch, whose other row is missing", way)
		}
	}
}
