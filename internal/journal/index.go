package journal

import (
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An index is rows of [kindIndex] in its actors' own slices, which their turns write. So it commits,
// splits, moves and is backed up with them. There are two sorts:
//
//	slice · entryMark · index · value · actor → the position since which the actor has had the value
//	slice · actor                             → Indexed, which lists all such entries of the actor
//
// [Draft.setIndexed] alone writes either, so they always agree. An actor's entries can thus be removed
// without the function that made them: by an erasure, or under a build that has another, or none.
// Whether they also agree with the actors' states is for index_build.go to say.

// entryMark is the length of no address, so the two sorts of row never meet.
const entryMark = 1

// appendEntryOrder adds what an entry's key has between its slice and its actor.
func appendEntryOrder(key []byte, index uint64, value []byte) []byte {
	return appendValue(binary.BigEndian.AppendUint64(append(key, entryMark), index), value)
}

// appendValue escapes a value's zeros, and ends it in two. So keys sort by their values, whatever comes after those.
func appendValue(key, value []byte) []byte {
	for _, b := range value {
		if key = append(key, b); b == 0 {
			key = append(key, 0xff)
		}
	}
	return append(key, valueEnd...)
}

var valueEnd = []byte{0, 0}

// index writes what a turn has changed in its type's indexes. One that ends its actor leaves no entry, even in a void index.
func (d *Draft) index(out *app.Output) error {
	if !out.Index.Changed && !out.Ends {
		return nil
	}
	return d.setIndexed(out.Index.Entries)
}

// setIndexed makes these the actor's only entries, in any index that there is or was.
func (d *Draft) setIndexed(entries []app.IndexEntry) error {
	old, err := d.actor.indexEntries()
	if err != nil {
		return err
	}
	for _, e := range old {
		if !slices.ContainsFunc(entries, e.Equal) {
			d.write(kindIndex, appendEntryOrder(nil, e.Index, e.Value), nil, nil, true)
		}
	}
	list := new(pb.Indexed)
	for _, e := range entries {
		list.Entries = append(list.Entries, &pb.Indexed_Entry{Index: e.Index, Value: e.Value})
		if !slices.ContainsFunc(old, e.Equal) {
			d.write(kindIndex, appendEntryOrder(nil, e.Index, e.Value), nil, binary.AppendUvarint(nil, d.turn.Position), false)
		}
	}
	if len(entries) > 0 {
		d.put(kindIndex, "", list)
	} else if len(old) > 0 {
		d.put(kindIndex, "", nil)
	}
	return nil
}

// indexEntries are as of the actor's last turn.
func (a *Actor) indexEntries() (entries []app.IndexEntry, err error) {
	var list pb.Indexed
	_, err = a.lookup(kindIndex, "", &list)
	for _, e := range list.Entries {
		entries = append(entries, app.IndexEntry{Index: e.Index, Value: e.Value})
	}
	return entries, err
}
