package journal

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A small value is mostly its schema. So a row has a value parted from that, with 128 bits of a SHA-256 in its
// place, and the row's slice has the schema once, under that hash. Values are joined again as they are read:
// the program, and mail on its way, only ever have whole ones.
//
// Whoever has a parted value's row has its schema's row too:
//
//   - The schema's row is written no later. A draft's entry carries it, unless this session has seen an entry
//     with it committed. That an earlier entry is on its way is not enough, nor that a dropped draft had the schema.
//     A replica writes it whatever becomes of the entry's turns, and an entry is applied whole or not at all.
//   - It is never deleted, and never changes.
//   - It lies in the value's own slice. A split, a snapshot, a backup, a salvage and a recovery each take
//     all kinds of row of a slice, as of one entry, or none. A restore has no host until it has every row.
//     The log that a salvage has kept may count on a row that it has left out: see [appender.lacksSchema].
//   - A parted value is only ever copied within its actor's rows.
//
// So no read asks another shard. If the row is missing all the same, the value stays parted, and no decoder takes it.

// schema is one that a session has met.
type schema struct {
	ref, bytes []byte
	// saved has a bit for each of the shard's slices in which the session has committed the row.
	saved []atomic.Uint64
}

// schemas only grows: the values of unsaved turns have no other place to find theirs. A program has few.
type schemas struct {
	slices ident.Range // the shard's
	adding sync.Mutex
	known  atomic.Pointer[schemaSet] // replaced whole, since every turn reads it
}

type schemaSet struct{ byBytes, byRef map[string]*schema }

func (all *schemas) current() schemaSet {
	if set := all.known.Load(); set != nil {
		return *set
	}
	return schemaSet{}
}

func (all *schemas) intern(whole []byte) *schema {
	if known := all.current().byBytes[string(whole)]; known != nil {
		return known
	}
	all.adding.Lock()
	defer all.adding.Unlock()
	old := all.current()
	if known := old.byBytes[string(whole)]; known != nil {
		return known
	}
	width := int(all.slices.End - all.slices.Start)
	known := &schema{ref: SchemaRef(whole), bytes: bytes.Clone(whole), saved: make([]atomic.Uint64, width/64+1)}
	next := &schemaSet{map[string]*schema{string(whole): known}, map[string]*schema{string(known.ref): known}}
	maps.Copy(next.byBytes, old.byBytes)
	maps.Copy(next.byRef, old.byRef)
	all.known.Store(next)
	return known
}

func (all *schemas) find(ref []byte) *schema { return all.current().byRef[string(ref)] }

// SchemaRef is what stands for a schema in a row. It is part of the disk format.
func SchemaRef(schema []byte) []byte { return refOf(schema) }

func refOf(data []byte) []byte {
	d := digest(nil, data)
	return slices.Concat(be64(d[0]), be64(d[1]))
}

// schemaAt returns nil if the slice has no such row. It takes no place among the bounded reads, since its caller may have one.
func (s *Reader) schemaAt(slice ident.Slice, ref []byte) (*schema, error) {
	if known := s.schemas.find(ref); known != nil {
		return known, nil
	}
	whole, err := readSchema(s.DB, slice, ref)
	if whole == nil {
		return nil, err
	}
	return s.schemas.intern(whole), nil
}

// readSchema returns nil if the slice has no such row.
func readSchema(db disk.Reader, slice ident.Slice, ref []byte) ([]byte, error) {
	key := sliceRowKey(kindSchema, slice, ref)
	whole, err := copyOf(db, key)
	if whole != nil && !bytes.Equal(SchemaRef(whole), ref) {
		return nil, malformed(key)
	}
	return whole, err
}

// joined returns a copy of a parted value with its schema, or else data itself.
func (s *Reader) joined(slice ident.Slice, data []byte) ([]byte, error) {
	ref := app.RefOf(data)
	if ref == nil {
		return data, nil
	}
	known, err := s.schemaAt(slice, ref)
	if known == nil {
		return data, err
	}
	return app.Join(data, known.bytes), nil
}

// joinedCopy is joined for bytes that the store owns.
func (s *Reader) joinedCopy(slice ident.Slice, data []byte) ([]byte, error) {
	whole, err := s.joined(slice, data)
	if len(data) > 0 && &whole[0] != &data[0] {
		return whole, err
	}
	return bytes.Clone(data), err
}

// join makes whole the values of a row that has been read from a slice.
func (s *Reader) join(slice ident.Slice, m codec.Message) (err error) {
	eachSlot(m, func(v slot) {
		if err == nil {
			*v.data, err = s.joined(slice, *v.data)
		}
	})
	return err
}

// maxParted is the largest value that is parted. To part or join one is to copy it, which for a
// larger one would cost memory that no turn or read has reserved, and save next to nothing.
const maxParted = 16 << 10

// parted returns a value as a row has it, and notes that the draft needs its schema.
func (d *Draft) parted(data []byte) (_ []byte, changed bool) {
	whole := app.SchemaOf(data)
	if whole == nil {
		return data, false
	}
	known := d.actor.s.schemas.intern(whole)
	if !slices.Contains(d.schemas, known) {
		d.schemas = append(d.schemas, known)
	}
	if len(data) > maxParted {
		return data, false // its slice has the schema all the same, since a census finds values by that
	}
	return app.AppendParted(d.room(len(data)-len(whole)+len(known.ref)), data, known.ref), true
}

// partWrites parts the values of all of a draft's rows, whoever wrote them, and notes if any is old.
func (d *Draft) partWrites() {
	for _, w := range d.turn.Writes {
		if w.Delete {
			continue
		}
		m, changed := openRow(kind(w.Kind), w.Name, w.Value), false
		if m == nil {
			continue
		}
		eachSlot(m, func(v slot) {
			d.keepsOld = d.keepsOld || app.IsOld(*v.data) && v.role != roleItem // a program writes no old item
			if data, parted := d.parted(*v.data); parted {
				*v.data, changed = data, true
			}
		})
		if changed {
			w.Value = codec.Encode(m)
		}
	}
}

// schemasSize is the most that a draft's schemas add to its entry.
func (d *Draft) schemasSize() (size int) {
	const envelope = 48
	for _, known := range d.schemas {
		size += len(known.bytes) + envelope
	}
	return size
}

// hasSaved reports whether a slice's row of a schema is known to be committed, or is not this session's to write.
func (all *schemas) hasSaved(known *schema, slice ident.Slice) bool {
	at := int(slice - all.slices.Start)
	return !all.slices.Contains(slice) || known.saved[at/64].Load()&(1<<(at%64)) != 0
}

// carry puts a slice's row of the schema into an entry.
func (known *schema) carry(b *batch, slice ident.Slice) (size int) {
	i := slices.IndexFunc(b.entry.SliceRows, func(r *pb.SliceRow) bool { return kind(r.Kind) == kindSchema && bytes.Equal(r.Name, known.ref) })
	if i < 0 {
		row := &pb.SliceRow{Kind: uint32(kindSchema), Name: known.ref, Value: known.bytes}
		i, b.entry.SliceRows, size = len(b.entry.SliceRows), append(b.entry.SliceRows, row), sizeInEntry(row.SizeVT())
	}
	if row := b.entry.SliceRows[i]; !slices.Contains(row.Slices, uint32(slice)) {
		row.Slices, size = append(row.Slices, uint32(slice)), size+sliceBytes
	}
	return size
}

// accepted notes the schemas that an entry has saved.
func (all *schemas) accepted(b *batch, _ *Verdict) {
	for _, row := range b.entry.SliceRows {
		if kind(row.Kind) != kindSchema {
			continue
		}
		known := all.find(row.Name)
		for _, slice := range row.Slices {
			at := int(slice) - int(all.slices.Start)
			known.saved[at/64].Or(1 << (at % 64))
		}
	}
}
