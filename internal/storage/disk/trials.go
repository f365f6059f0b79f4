package disk

import (
	"errors"
	"os"
	"sync"

	"github.com/klauspost/compress/s2"
)

// Try chooses among the designs of journal 690: plain, compressed, unlogged, or by default quotes.
var Try = os.Getenv("KEELHAUL_TRY")

// compressedEntry is a bit of an entry's size in its record.
const compressedEntry = 1 << 31

var spareCompressed = sync.Pool{New: func() any { return new([]byte) }}

// compress gives each entry that gains by it a shorter form for the log, and says how much that saves.
func (b *Batch) compress() (saves int, release func()) {
	if Try != "compressed" || len(b.entries) == 0 || !b.store.entries.quotable.Load() {
		return 0, func() {}
	}
	need := 0
	for _, w := range b.entries {
		need += s2.MaxEncodedLen(len(w.value))
	}
	buffer := spareCompressed.Get().(*[]byte)
	if cap(*buffer) < need {
		*buffer = make([]byte, need)
	}
	room := (*buffer)[:need]
	for i := range b.entries {
		if w := &b.entries[i]; len(w.value) > 64 && len(w.value) <= largeEntry {
			if short := s2.Encode(room, w.value); len(short) < len(w.value) {
				w.compressed, room, saves = short, room[len(short):], saves+len(w.value)-len(short)
			}
		}
	}
	return saves, func() { spareCompressed.Put(buffer) }
}

func (w entryWrite) logged() []byte {
	if w.compressed != nil {
		return w.compressed
	}
	return w.value
}

func expand(logged []byte, size int) ([]byte, error) {
	if len(logged) == size {
		return logged, nil
	}
	if n, err := s2.DecodedLen(logged); err != nil || n != size {
		return nil, errors.New("its size is wrong")
	}
	return s2.Decode(nil, logged)
}

// CommitUnlogged is for applied rows, and for the truncations that follow from them. Both last only if a flush comes
// before a crash. Of the five rules of journal 121, it keeps those of a split and of a truncation. So it survives a kill
// under plain load, but not one after a shard's copy, a forced recovery or a remnant, and salvage is wrong.
func (b *Batch) CommitUnlogged(thenFlush bool) error {
	s := b.store
	if Try != "unlogged" || s.log == nil {
		return b.Commit()
	}
	for _, w := range b.entries {
		if w.end == 0 {
			return errors.Join(b.Commit(), s.flusher.flush())
		}
	}
	s.admit()
	if len(b.entries) > 0 {
		s.entries.writing <- struct{}{}
		for _, w := range b.entries {
			s.entries.note(w, s.commits.reached(), b)
		}
		b.commitUnlogged()
		<-s.entries.writing
	} else {
		s.log.Count(b.Len()) // flushes and merges keep their pace, and segments their span
		b.commitUnlogged()
	}
	if thenFlush {
		return s.flusher.flush()
	}
	return nil
}
