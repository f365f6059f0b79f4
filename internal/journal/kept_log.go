package journal

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// recovering reports whether a replica may be applying the log that a forced recovery has kept. It is its group's
// only one until it has done so, and may lack rows that the entries' host had.
func recovering(d *replication.Descriptor) bool { return d.Epoch > 0 && len(d.Replicas) == 1 }

// inKeptLog is [recovering], up to the entry with which a host of the new epoch begins its scan.
func (a *appender) inKeptLog() bool {
	return recovering(a.Descriptor) && a.meta.Scan.GetEpoch() != a.Descriptor.Epoch
}

// lacksSchema reports whether a turn of e, after that state, would store a value that cannot be read, since a salvage
// has left out the row of its schema. A value that is too large to be parted brings the row back.
func (a *appender) lacksSchema(e *pb.Entry, slice ident.Slice, t *pb.Turn, state []byte) (lacks bool, err error) {
	check := func(v slot) {
		ref, whole := app.RefOf(*v.data), app.SchemaOf(*v.data)
		if whole != nil {
			ref = SchemaRef(whole)
		}
		if ref == nil || carries(e, slice, ref) {
			return
		}
		row, failure := copyOf(a.Read, sliceRowKey(kindSchema, slice, ref))
		if err = cmp.Or(err, failure); row == nil && whole != nil {
			a.set(owner{slice: slice}, kindSchema, nil, ref, whole)
		} else if row == nil {
			lacks = true
		}
	}
	if !t.Headless && !t.KeepsState {
		head := &pb.Head{State: state}
		if err := applyState(head, t); err != nil {
			return false, err
		}
		eachSlot(head, check)
	}
	for _, w := range t.Writes {
		if !w.Delete {
			eachSlot(openRow(kind(w.Kind), w.Name, w.Value), check)
		}
	}
	return lacks, err
}

// carries reports whether an entry has a slice's row of a schema.
func carries(e *pb.Entry, slice ident.Slice, ref []byte) bool {
	return slices.ContainsFunc(e.SliceRows, func(r *pb.SliceRow) bool {
		return kind(r.Kind) == kindSchema && bytes.Equal(r.Name, ref) && slices.Contains(r.Slices, uint32(slice))
	})
}
