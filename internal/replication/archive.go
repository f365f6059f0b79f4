package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A shard can be rebuilt away from its group, from a [View] of its rows and the [Run]s of entries that follow.
// The log's sum ties them together: no entry is read or applied unless it goes on from the very log that came before.

// Position is a place in a log. Equal positions have the same entries before them.
type Position struct {
	Index uint64 `json:"index"`
	Sum   uint64 `json:"sum"`
}

// AtBirth reports whether a position comes before the first entry of its shard.
func (p Position) AtBirth() bool { return p.Index == birthIndex }

// Born is where the log of a new shard begins, if a split follows p.
func (p Position) Born() Position { return Position{birthIndex, p.Sum} }

func (p Position) then(e *raftpb.Entry) Position {
	return Position{p.Index + 1, uint64(logSum(p.Sum).then(e))}
}

// A Run is consecutive committed entries. Each is its data, behind a varint of twice the
// data's length, plus one if it changes the membership. The archive stores this form.
type Run []byte

func (r Run) with(e *raftpb.Entry) Run {
	head := uint64(len(e.Data)) << 1
	if e.GetType() != raftpb.EntryNormal {
		head++
	}
	return append(binary.AppendUvarint(r, head), e.Data...)
}

// entries stops at anything malformed, which [Run.Leads] then notices.
func (r Run) entries(yield func(*raftpb.Entry) bool) {
	for len(r) > 0 {
		head, n := binary.Uvarint(r)
		if n <= 0 || head>>1 > uint64(len(r)-n) {
			return
		}
		end := n + int(head>>1)
		e := &raftpb.Entry{Data: r[n:end]}
		if head&1 == 1 {
			e.Type = new(raftpb.EntryConfChange)
		}
		if !yield(e) {
			return
		}
		r = r[end:]
	}
}

// Leads reports whether the run is exactly the entries between two positions.
func (r Run) Leads(after, through Position) bool {
	for e := range r.entries {
		after = after.then(e)
	}
	return after == through
}

// Commands yields those of the run's entries that are for the [Machine].
func (r Run) Commands() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for e := range r.entries {
			var c pb.Command
			if e.GetType() != raftpb.EntryNormal || c.UnmarshalVTUnsafe(e.Data) != nil {
				continue
			}
			if command := c.GetMachine(); command != nil && !yield(command) {
				return
			}
		}
	}
}

// A Step is one of a run's entries.
type Step struct {
	From, To Position
	Command  []byte // for the [Machine]; nil if the entry changes no row
}

// Steps yields the entries of a run that follows a position. It ends with an error at one that it cannot read.
func (r Run) Steps(after Position) iter.Seq2[Step, error] {
	return func(yield func(Step, error) bool) {
		for e := range r.entries {
			command, err := machineCommand(e)
			step := Step{after, after.then(e), command}
			if !yield(step, err) || err != nil {
				return
			}
			after = step.To
		}
	}
}

// machineCommand is nil for an entry that changes no row.
func machineCommand(e *raftpb.Entry) ([]byte, error) {
	if e.GetType() != raftpb.EntryNormal || len(e.Data) == 0 {
		return nil, nil
	}
	var c pb.Command
	if err := c.UnmarshalVTUnsafe(e.Data); err != nil {
		return nil, err
	}
	switch c.Kind.(type) {
	case *pb.Command_Machine, *pb.Command_Split, *pb.Command_Check:
		return c.GetMachine(), nil
	}
	return nil, errors.New("an entry is of a kind that this version does not know")
}

// A Fork is a split in a log. If it took effect, the new shard's log begins with the sum of After.
type Fork struct {
	After Position    `json:"after"` // the entry before the split
	Right ident.Shard `json:"right"`
	At    ident.Slice `json:"at"`
}

// Forks lists the splits in a run that follows a position.
func (r Run) Forks(after Position) (forks []Fork) {
	for e := range r.entries {
		if split := splitIn(e.Data); split != nil && e.GetType() == raftpb.EntryNormal {
			forks = append(forks, Fork{after, ident.Shard(split.Right), ident.Slice(split.At)})
		}
		after = after.then(e)
	}
	return forks
}

// ErrNotInLog means that a leader cannot go on from a position, since it has dropped those entries.
var ErrNotInLog = errors.New("the leader's log does not go on from there")

// Extent gives the position that the log begins after, and how far it is applied.
func (l *Lead) Extent() (start, applied Position, err error) {
	if !l.do(func() {
		log := l.g.entries
		start = Position{log.truncated(), uint64(log.sum(log.truncated()))}
		applied = Position{l.g.applied.Index, l.g.applied.Sum}
	}) {
		err = ErrLeadOver
	}
	return start, applied, err
}

// ReadLog appends to a run some of the entries between two positions, and says where they end.
// It reads at least one, if there is any. The second position must be in what [Lead.Extent] has given.
// It fails with [ErrOtherLog] if the first is beyond the second, or not in this log.
func (l *Lead) ReadLog(ctx context.Context, run Run, after, through Position) (Run, Position, error) {
	return readLog(ctx, l.g, l.do, run, after, through)
}

// ReadLog is [Lead.ReadLog] on any replica. The caller must know the second position to be committed.
func (s *Store) ReadLog(ctx context.Context, shard ident.Shard, after, through Position) (Run, Position, error) {
	g := s.groups.get(shard)
	has := false // and so the very entries before it
	if g != nil {
		g.do(func() { has = uint64(g.entries.sum(through.Index)) == through.Sum })
	}
	if !has {
		return nil, after, ErrNotInLog
	}
	return readLog(ctx, g, g.do, nil, after, through)
}

func readLog(ctx context.Context, g *group, do func(func()) bool, run Run, after, through Position) (_ Run, end Position,
	err error) {
	var entries []*raftpb.Entry
	var has, dropped bool
	var hi uint64
	var bytes int
	if !do(func() {
		log := g.entries
		dropped = after.Index < log.truncated()
		has = !dropped && after.Index <= through.Index && through.Index <= log.last &&
			uint64(log.sum(after.Index)) == after.Sum
		if has && after != through {
			hi, bytes = log.piece(after.Index + 1)
			recent, _ := log.recent(after.Index+1, bytes)
			entries = append(entries, recent[:min(uint64(len(recent)), through.Index-after.Index)]...)
		}
	}) {
		return run, after, ErrLeadOver
	}
	if dropped {
		return run, after, ErrNotInLog
	} else if !has {
		return run, after, ErrOtherLog
	}
	if len(entries) == 0 && after != through {
		release, err := g.store.memory.read.reserve(ctx, bytes)
		if err != nil {
			return run, after, err
		}
		defer release()
		// A failure may only mean that they were truncated meanwhile, which the next call will say.
		if entries, err = g.entries.load(after.Index+1, min(hi, through.Index+1), bytes); err != nil {
			return run, after, err
		}
	}
	end, before := after, len(run)
	for _, e := range entries {
		run, end = run.with(e), end.then(e)
	}
	sound := false
	do(func() { sound = uint64(g.entries.sum(end.Index)) == end.Sum })
	if !sound {
		return run[:before], after, fmt.Errorf("shard %d's log changed as it was read", g.shard)
	}
	return run, end, nil
}

// keptForArchive is the last entry that the archive lets go of. Unlike an absent replica it has no cheaper
// way, since a new base leaves a gap in its cuts. So it gives way only when the node's logs
// have outgrown the disk's room or their index's memory, and what it alone keeps of this one is over a share.
func (g *group) keptForArchive() uint64 {
	s, l := g.store, g.entries
	if s.Archived == nil || g.shard == ident.Directory {
		return l.last
	}
	shipped := min(max(s.Archived(g.shard), l.truncated()), l.last)
	room := s.Disk.RoomForLogs()
	entries := s.logLimit().entries
	if s.logs.total.bytes > room && l.bytes-l.bytesUpTo(shipped) > s.groups.share(room) ||
		s.logs.total.entries > entries && int(l.last-shipped) > s.groups.share(entries) {
		return l.last
	}
	return shipped
}

// A View is a shard as of one entry. While it is open, the disk keeps every row that has since been replaced.
type View struct {
	Position
	Meta []byte

	spans []Span
	rows  *disk.Snapshot
}

// View returns the shard as it is applied now. The caller closes it.
func (l *Lead) View() (*View, error) {
	g := l.g
	spans, own := g.machine.Spans(l.Descriptor()), Span{Start: rowKey(g.shard, 0), End: rowKey(g.shard, rowTombstone)}
	rows := g.store.Disk.DB.NewSnapshot(append([]Span{own}, spans...)...)
	replica, err := load(rows, g.shard)
	if l.Over() {
		err = ErrLeadOver
	}
	if err != nil {
		rows.Close()
		return nil, err
	}
	mark := replica.applied
	return &View{Position{mark.Index, mark.Sum}, mark.Meta, spans, rows}, nil
}

// Scan visits the rows from a key on, in order, until visit returns false. The bytes are valid only during the call.
// It holds on to the store's memory meanwhile, so visit must not wait for long.
func (v *View) Scan(from []byte, visit func(key, value []byte) bool) error {
	return scan(v.rows, v.spans, from, visit)
}

// Close lets go of the rows.
func (v *View) Close() { v.rows.Close() }

// Rerun applies runs to a copy of some of a shard's slices, which is no replica.
type Rerun struct {
	Machine    Machine
	Disk       *disk.Disk
	Descriptor Descriptor // with those slices
	At         Position
	Meta       []byte
	// StopsAt is shown the Meta that each command would leave. If it reports true, the command is not applied.
	StopsAt func(meta []byte) bool

	cache any
}

// rerunCacheBytes is small, since a program may rerun a thousand shards at once.
const rerunCacheBytes, rerunMemory = 256 << 10, 256 << 20

// ErrOtherLog means that entries do not go on from a position, such as where a [Rerun] is.
var ErrOtherLog = errors.New("the entries do not follow those before")

// Apply takes a run that follows a position, which is not after r.At, as far as an index.
// It reports whether StopsAt has stopped it, after which r must not go on.
func (r *Rerun) Apply(ctx context.Context, run Run, after Position, until uint64) (stopped bool, err error) {
	for e := range run.entries {
		before := after
		after = after.then(e)
		switch {
		case after.Index > until:
			return false, nil
		case after.Index <= r.At.Index:
			continue
		case before != r.At:
			return false, ErrOtherLog
		}
		if stopped, err := r.apply(ctx, e); stopped || err != nil {
			return stopped, err
		}
		r.At = after
	}
	return false, nil
}

func (r *Rerun) apply(ctx context.Context, e *raftpb.Entry) (stopped bool, err error) {
	command, err := machineCommand(e)
	if command == nil {
		return false, err
	}
	db := r.Disk.DB
	tx := Tx{Read: db, Write: db.NewBatch(), Descriptor: &r.Descriptor, Meta: r.Meta}
	tx.Cache, tx.CacheBytes = r.cache, rerunCacheBytes
	defer tx.Write.Close()
	if _, err := r.Machine.Apply(&tx, command); err != nil {
		return false, err
	}
	if r.StopsAt(tx.Meta) {
		return true, nil
	}
	r.Meta, r.cache = tx.Meta, tx.Cache
	r.Disk.AwaitDebt(ctx, tx.Write.Len(), rerunMemory)
	return false, tx.Write.Commit()
}
