package directory

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// leadsTo reports whether a difference in rows leads from a version to a later table of the same history.
// Across a [leap] it would leave the rows that a vouch gave up.
func leadsTo(base uint64, t *placement.Table) bool {
	return placement.RestartOf(base) == placement.RestartOf(t.Version) && base >= t.LeaptTo
}

func versionOf(t *placement.Table) uint64 {
	if t == nil {
		return 0
	}
	return t.Version
}

// diff is the update that leads from version base to t.
func diff(base uint64, t *placement.Table) *pb.Update {
	u, _ := page(base, t, nil)
	return u
}

// inCommands cuts a whole table into updates that each fit in an entry, since the rows of retired disks have no bound.
// All but the last leave the group at version 0, which counts as empty. So a leader that stops half way begins again.
func inCommands(u *pb.Update) (commands []*pb.Update) {
	for whole := u.Whole; whole && u.SizeVT() > limits.Entry && len(u.Members) > 0; {
		part := &pb.Update{Base: u.Base, Whole: u.Whole}
		for size := 0; size < limits.Entry/2 && len(u.Members) > 0; u.Members = u.Members[1:] {
			part.Members, size = append(part.Members, u.Members[0]), size+u.Members[0].SizeVT()
		}
		commands, u.Base, u.Whole = append(commands, part), 0, false
	}
	return append(commands, u)
}

// patch applies an update that came from a disk or a peer. t may be nil.
func patch(t *placement.Table, u *pb.Update) (*placement.Table, error) {
	if u.Whole {
		t = nil
	} else if u.Base != versionOf(t) {
		return nil, fmt.Errorf("an update of table version %d does not fit version %d", u.Base, versionOf(t))
	}
	next := t.With(u.Version, decodeRows(u))
	if err := next.Check(); err != nil {
		return nil, fmt.Errorf("table version %d: %w", u.Version, err)
	}
	return next, nil
}

// A shelf is where on a disk a table is kept, row by row.
type shelf byte

const (
	replicated shelf = disk.KindDirectory // the Raft group's state, on its few replicas
	copied     shelf = disk.KindTableCopy // each node's own copy
	promises   shelf = disk.KindPromise   // only a few rows: see promises.go
)

func (s shelf) span() replication.Span {
	return replication.Span{Start: []byte{byte(s)}, End: []byte{byte(s) + 1}}
}

func (s shelf) key(kind byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(s), kind}, id)
}

func (s shelf) versionKey() []byte { return s.key('v', 0) }

func (s shelf) write(b *disk.Batch, u *pb.Update) {
	if u.Whole {
		b.DeleteSpan(s.span())
	}
	put := func(key []byte, row *pb.Update) { b.Set(key, codec.Encode(row)) }
	put(s.versionKey(), &pb.Update{Version: u.Version})
	if u.Settings != nil {
		put(s.key('c', 0), &pb.Update{Settings: u.Settings})
	}
	if u.Schemas != nil {
		put(s.key('g', 0), &pb.Update{Schemas: u.Schemas})
	}
	for _, m := range u.Members {
		put(s.key('m', m.Id), &pb.Update{Members: []*pb.Member{m}})
	}
	for _, shard := range u.Shards {
		put(s.key('s', uint64(shard.Id)), &pb.Update{Shards: []*pb.Shard{shard}})
	}
}

// merge decodes the rows from start up to end into one update.
func merge(r disk.Reader, start, end []byte) (*pb.Update, error) {
	it, err := r.NewIter(disk.Span{Start: start, End: end})
	if err != nil {
		return nil, err
	}
	u := &pb.Update{Whole: true}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var row []byte
		if row, err = it.Value(); err != nil {
			break
		}
		if err = u.UnmarshalVT(row); err != nil {
			err = fmt.Errorf("%w: table row %x: %w", disk.ErrCorrupt, it.Key(), err)
		}
	}
	return u, errors.Join(err, it.Close())
}

// read returns the table on the shelf, or nil if there is none.
func (s shelf) read(r disk.Reader) (*placement.Table, error) {
	u, err := merge(r, s.span().Start, s.span().End)
	if err != nil || u.Version == 0 {
		return nil, err
	}
	t, err := patch(nil, u)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	return t, nil
}

// Machine is the state machine of the group [ident.Directory]. It knows one
// command, compare-and-set on the table's version; all judgement is the leader's.
type Machine struct{}

// Spans implements [replication.Machine].
func (Machine) Spans(replication.Descriptor) []replication.Span {
	return []replication.Span{replicated.span()}
}

// Apply implements [replication.Machine]. The result says whether the update fitted.
func (Machine) Apply(tx *replication.Tx, command []byte) (any, error) {
	var u pb.Update
	if err := u.UnmarshalVT(command); err != nil {
		return nil, fmt.Errorf("%w: a command of the directory: %w", disk.ErrCorrupt, err)
	}
	key := replicated.versionKey()
	have, err := merge(tx.Read, key, append(key, 0))
	if err != nil || have.Version != u.Base {
		return false, err
	}
	replicated.write(tx.Write, &u)
	return true, nil
}
