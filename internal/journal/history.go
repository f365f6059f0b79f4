package journal

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// History is kept in pages: rows that hold a run of one actor's turns, filed under the
// first one's position. A turn is appended to its page without reading it, and the store
// joins the pieces as it compacts. Compaction costs by the row, and so a busy actor's
// history soon costs next to nothing.
const (
	fullPage = 8 << 10 // bytes

	// maxHistoryBytes cuts a reader's turns short.
	maxHistoryBytes = 24 << 20
)

// page is the one that an activation is filling. Each begins its own, so that it
// need know nothing of the last.
type page struct {
	first ident.Position
	era   uint32
	bytes uint32
}

// record puts a turn in the actor's history.
func (d *draft) record(r *pb.Record) {
	p, era := &d.page, d.s.eraAt(d.s.age())
	if p.era != era || p.bytes >= fullPage {
		*p = page{first: ident.Position(d.turn.Position), era: era}
	}
	size := r.SizeVT()
	piece := binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen32+size), d.turn.Position-uint64(p.first))
	piece = binary.AppendUvarint(piece, uint64(size))
	_, _ = r.MarshalToSizedBufferVT(piece[len(piece) : len(piece)+size])
	d.turn.Era, d.turn.Page, d.turn.Record = era, uint64(p.first), piece[:len(piece)+size]
	p.bytes += uint32(len(d.turn.Record))
}

// record is the replica's side of [draft.record].
func (a *appender) record(o owner, t *pb.Turn) {
	a.key = o.appendKey(a.key[:0], kindHistory, be32(t.Era), be64(t.Page))
	if t.Page == t.Position {
		_ = a.Write.Set(a.key, t.Record, nil)
	} else {
		_ = a.Write.Merge(a.key, t.Record, nil)
	}
}

// Past is a turn of an actor's history.
type Past struct {
	Position ident.Position
	*pb.Record
}

// History returns up to limit of an actor's committed turns, from a position on.
func (s *Session) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) ([]Past, error) {
	r := historyReader{owner: ownerOf(a), from: from, limit: limit}
	err := s.read(ctx, func() error { return walk(s.DB, sliceSpan(kindHistory, r.slice), r.eras) })
	return r.turns, err
}

type historyReader struct {
	owner
	from  ident.Position
	limit int

	turns []Past
	bytes int
}

func (r *historyReader) full() bool { return len(r.turns) >= r.limit || r.bytes >= maxHistoryBytes }

// eras reads the actor's run of pages in each era that its slice has.
func (r *historyReader) eras(it *pebble.Iterator) error {
	for ok := it.First(); ok && !r.full(); {
		era := binary.BigEndian.Uint32(it.Key()[sliceKeyLen:])
		// A seek clears an error, and would pass a hole off as the end of a run.
		if err := r.era(it, be32(era)); err != nil {
			return err
		}
		ok = it.SeekGE(append(appendSlice(nil, kindHistory, r.slice), be32(era+1)...))
	}
	return nil
}

func (r *historyReader) era(it *pebble.Iterator, era []byte) error {
	prefix := r.key(kindHistory, era, nil)
	ours := func() bool { return it.Valid() && bytes.HasPrefix(it.Key(), prefix) }
	if it.SeekLT(r.key(kindHistory, era, be64(uint64(r.from)+1))); !ours() && it.Error() == nil {
		it.SeekGE(prefix) // the era's first page begins after from
	}
	for ; ours() && !r.full(); it.Next() {
		pieces, err := it.ValueAndErr()
		if err != nil {
			return err
		}
		if !r.page(ident.Position(binary.BigEndian.Uint64(it.Key()[len(prefix):])), pieces) {
			return malformed(it.Key())
		}
	}
	return it.Error()
}

func (r *historyReader) page(first ident.Position, pieces []byte) (ok bool) {
	for len(pieces) > 0 && !r.full() {
		offset, n := protowire.ConsumeVarint(pieces)
		if n < 0 {
			return false
		}
		record, size := protowire.ConsumeBytes(pieces[n:])
		if size < 0 {
			return false
		}
		pieces = pieces[n+size:]
		p := Past{Position: first + ident.Position(offset)}
		if p.Position < r.from {
			continue
		}
		p.Record = new(pb.Record)
		if p.UnmarshalVT(record) != nil {
			return false
		}
		r.turns, r.bytes = append(r.turns, p), r.bytes+size
	}
	return true
}
