package journal

import (
	"bytes"
	"encoding/binary"
	"os"
	"strings"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Rival layouts, chosen by KEELHAUL_TRY, for BenchmarkFullStore alone. They write and
// expire as the real thing would, and cannot be read back.
func try(name string) bool { return strings.Contains(os.Getenv("KEELHAUL_TRY"), name) }

var (
	tryEras    = try("eras")    // history: the era comes before the slice
	tryFine    = try("fine")    // ... and an eighth of an era before that
	tryPages   = try("pages")   // history: a row for each entry in commit order, and an index row every 32 turns
	tryNone    = try("nowhere") // history is dropped, which bounds what files of our own could gain
	tryIDs     = try("ids1")    // ids: the era comes before the slice
	tryIDs4    = try("ids4")    // ... in generations of four eras
	tryGather  = try("gather")  // heads, mail and timers wait in memory for 30,000 turns
	tryAnyIDs  = tryIDs || tryIDs4
	tryAnyPast = tryEras || tryPages || tryNone
)

type trial struct {
	page    []byte
	pages   uint64
	turns   int
	pending map[string]gathered
}

type gathered struct {
	value []byte
	fresh bool // the store has never had the row
}

func idKind(era uint32) kind {
	if tryIDs4 {
		era /= 4
	}
	return kind(0x40 + era)
}

func (a *appender) tryHistory(o owner, t *pb.Turn, ageMs uint64) {
	era := binary.BigEndian.Uint32(a.era)
	switch {
	case tryEras:
		a.key = append(a.key[:0], 0x80, byte(era))
		if tryFine {
			a.key[1] = byte(8 + ageMs/(3*3600_000))
		}
		a.key = o.appendKey(a.key, 0, nil, be64(t.Position))
		a.Write.Set(a.key, t.Record)
	case tryPages:
		a.page = append(binary.AppendUvarint(appendText(a.page, o.address), a.pages), t.Record...)
		if t.Position%32 == 0 {
			a.set(o, kind(0xa0+era), nil, be64(t.Position), be64(a.pages))
		}
	}
}

func (a *appender) tryFinish() {
	if len(a.page) > 0 {
		a.pages++
		a.Write.Set(append([]byte{0x80, a.era[3]}, be64(a.pages)...), a.page)
		a.page = a.page[:0]
	}
	if a.turns < 30000 {
		return
	}
	for key, row := range a.pending {
		if row.value == nil {
			a.Write.Delete([]byte(key))
		} else {
			a.Write.Set([]byte(key), row.value)
		}
	}
	clear(a.pending)
	a.turns = 0
}

func (a *appender) gather(k kind, value []byte) bool {
	if !tryGather || k >= kindEnd || k == kindReceipt || k == kindHistory {
		return false
	}
	if a.pending == nil {
		a.pending = map[string]gathered{}
	}
	old, had := a.pending[string(a.key)]
	if value == nil && old.fresh {
		delete(a.pending, string(a.key))
	} else {
		a.pending[string(a.key)] = gathered{bytes.Clone(value), !had && value != nil && (k == kindOutbox || k == kindDue)}
	}
	return true
}

func (a *appender) tryDrop(before uint32) {
	drop := func(start, end []byte) {
		if bytes.Compare(start, end) < 0 {
			a.Write.DeleteSpan(span2(start, end))
		}
	}
	if tryAnyIDs {
		drop([]byte{byte(idKind(before - 1))}, []byte{byte(idKind(before))})
	}
	if tryFine {
		drop([]byte{0x80, byte(before-1) * 8}, []byte{0x80, byte(before) * 8})
	} else if tryAnyPast {
		drop([]byte{0x80, byte(before - 1)}, []byte{0x80, byte(before)})
	}
	if tryPages {
		drop([]byte{byte(0xa0 + before - 1)}, []byte{byte(0xa0 + before)})
	}
}

// tryReceipt looks in every live generation, newest first.
func (a *Actor) tryReceipt(id string, r *pb.Receipt) (found bool, err error) {
	if !tryAnyIDs {
		return a.lookup(kindReceipt, id, r)
	}
	if !a.names.mayHave(kindReceipt, id) {
		return false, nil
	}
	for _, k := range a.s.idKinds() {
		if found, err = a.s.get(a.key(k, nil, []byte(id)), r); found || err != nil {
			break
		}
	}
	return found, err
}

func (s *Session) idKinds() (kinds []kind) {
	if !tryAnyIDs {
		return []kind{kindReceipt}
	}
	for k := idKind(s.eraAt(s.age())); k >= idKind(s.eraAt(s.age()-s.Retention-s.eraLength()/8)); k-- {
		kinds = append(kinds, k)
	}
	return kinds
}
