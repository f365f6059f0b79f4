package replication

import (
	"bytes"
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	// smallSnapshot is the size up to which a snapshot is written as one batch.
	// Ingesting costs a flush and several syncs, too much for a tiny shard.
	smallSnapshot = 2 << 20
	tableBytes    = 32 << 20
)

// staging holds a snapshot's rows aside until all have come, so that a crash or
// a broken connection leaves the old replica whole. A large snapshot goes into
// tables, each of which also deletes whatever the disk had in its key range.
type staging struct {
	disk    *disk.Disk
	claim   func(bytes int, logged bool) (written func(), _ error) // room on it
	spans   []Span                                                 // from the one being filled; its Start is where the open table starts
	lastKey []byte

	held      []*pb.Chunk // while the snapshot is small
	heldBytes int

	table  *disk.Table
	size   int           // of the rows in table
	tables []*disk.Table // with that one
}

// add keeps none of the chunk's memory.
func (st *staging) add(c *pb.Chunk) error {
	if len(c.Keys) != len(c.Values) {
		return errors.New("malformed chunk")
	}
	for _, key := range c.Keys {
		if bytes.Compare(key, st.lastKey) <= 0 || !st.owns(key) {
			return errors.New("snapshot has a row out of order or of another shard")
		}
		st.lastKey = key
	}
	st.lastKey = bytes.Clone(st.lastKey)
	size := c.SizeVT()
	if st.heldBytes += size; st.heldBytes <= smallSnapshot {
		kept := new(pb.Chunk)
		st.held = append(st.held, kept)
		return kept.UnmarshalVTUnsafe(codec.Encode(c))
	}
	if len(st.held) > 0 {
		size = st.heldBytes
	}
	written, err := st.claim(size, false)
	if err != nil {
		return err
	}
	defer written()
	st.held = append(st.held, c)
	return st.spill()
}

func (st *staging) owns(key []byte) bool {
	for _, s := range st.spans {
		if s.Contains(key) {
			return true
		}
	}
	return false
}

// spill moves the held rows into tables.
func (st *staging) spill() error {
	for _, c := range st.held {
		for i, key := range c.Keys {
			for !st.spans[0].Contains(key) {
				if err := st.endSpan(); err != nil {
					return err
				}
			}
			if st.size >= tableBytes {
				if err := st.endTable(Span{Start: st.spans[0].Start, End: key}); err != nil {
					return err
				}
				st.spans[0].Start = bytes.Clone(key)
			}
			if err := st.set(key, c.Values[i]); err != nil {
				return err
			}
		}
	}
	st.held = nil
	return nil
}

func (st *staging) openTable() {
	if st.table == nil {
		st.table, st.size = st.disk.NewTable(), 0
		st.tables = append(st.tables, st.table)
	}
}

func (st *staging) set(key, value []byte) error {
	st.openTable()
	st.size += len(key) + len(value)
	return st.table.Set(key, value)
}

// endTable closes the open table. Its deletion of covered spares its own rows.
func (st *staging) endTable(covered Span) error {
	st.openTable()
	table := st.table
	st.table, st.size = nil, 0
	return errors.Join(table.DeleteSpan(covered), table.Close())
}

func (st *staging) endSpan() error {
	span := st.spans[0]
	st.spans = st.spans[1:]
	return st.endTable(span)
}

// commit replaces the shard's rows, its log, its replica's rows and the remnants around it
// in one step, and then syncs b, which gives the change a sync number.
func (st *staging) commit(rows saved, left remnantRows, b *disk.Batch) error {
	shard := rows.desc.Shard
	if st.heldBytes <= smallSnapshot {
		clearLog(b, shard)
		clearSpans(b, st.spans...)
		for _, c := range st.held {
			for i, key := range c.Keys {
				b.Set(key, c.Values[i])
			}
		}
		left.put(b)
		return errors.Join(rows.put(b), st.disk.Sync(b))
	}

	for len(st.spans) > 0 {
		if err := st.endSpan(); err != nil {
			return err
		}
	}
	if err := errors.Join(
		rows.write(st.set), st.endTable(Span{Start: rowKey(shard, 0), End: rowKey(shard, rowTombstone)}),
		st.endTable(disk.EntrySpan(shard)),
	); err != nil {
		return err
	}
	if left.changed() {
		if err := errors.Join(left.write(st.set), st.endTable(left.span())); err != nil {
			return err
		}
	}
	if err := st.disk.Ingest(st.tables); err != nil {
		return err
	}
	st.tables = nil
	return st.disk.Sync(b)
}

// discard removes the tables that were not ingested.
func (st *staging) discard() {
	for _, table := range st.tables {
		table.Discard()
	}
}
