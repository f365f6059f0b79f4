package replication

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// The furthest replica of a lost group may be on a store that was set aside, with a sound log and some slices
// that cannot be read. A forced recovery then restarts those slices from the rows of a replica that is
// behind, the keeper, and the log of the damaged one, the donor.
//
//   - The result is the donor's own log, by [ident.Outline.Continues]. So no entry is applied that a
//     restart from the donor would not apply, had it been able to read those slices.
//   - No running replica gets an entry. The keeper's is a remnant by then, and the entries go to the
//     log of the new group, so nothing votes or acknowledges on the strength of a condemned disk.
//   - The remnant stays as it is until the one write that makes the new replica. A transfer that fails
//     leaves all as it was.
//
// If the keeper has missed the split that made the donor's shard, it gets the parent's log up to that split, and
// then the whole log of the upper half. They become one log. That gives the rows which the donor had, since a split
// moves no row, the upper half inherits [Tx.Meta], and the machine is not told an entry's index or term.
//
// If the donor's log does not reach back to the keeper's, its [trail] may show that the gap does not matter.

// errOtherHistory says that two logs have different entries of the same index and term.
var errOtherHistory = errors.New("the two logs are of different histories")

// A Replay is what a keeper asks of a donor.
type Replay struct {
	Descriptor // of its remnant, with the slices that are to restart
	Log        ident.Outline
	Applied    uint64
	// SplitOff, unless zero, is the shard whose log is wanted. The remnant is from before its birth.
	SplitOff ident.Shard
}

// Fits reports whether a replica that was set aside can be the donor.
func (r Replay) Fits(donor Salvageable) bool {
	_, ok := r.jointWith(donor)
	return ok
}

// A joint is where a donor's entries go on from a keeper's.
type joint struct {
	index   uint64           // of the keeper's last entry that stays
	parents ident.ParentLogs // that come before the donor's own log
	bridge  ident.Bridge     // unless zero, the donor's entries begin only after it
}

func (r Replay) jointWith(donor Salvageable) (j joint, ok bool) {
	if r.SplitOff != 0 {
		j.parents, j.index, ok = donor.Parents.Continue(r.Shard, r.Log, r.Applied)
	} else if j.index, ok = donor.Log.Continues(r.Log, r.Applied); !ok {
		j.bridge, j.index, ok = donor.Bridges().Continue(r.Range, donor.Log, r.Log, r.Applied)
	}
	// After a split its log says nothing of the other half.
	covers := donor.Range.Start <= r.Range.Start && r.Range.End <= donor.Range.End
	return j, ok && covers && donor.Shard == cmp.Or(r.SplitOff, r.Shard) && donor.Epoch == r.Epoch
}

// FindDonor picks and opens the store that is to answer a [Replay].
type FindDonor func(context.Context, Replay) (*disk.Remains, Salvageable, error)

// SendLog serves a stream of [transport.KindReplay]. It returns an error only if the donor's log could not be read.
func (s *Store) SendLog(conn net.Conn, find FindDonor) error {
	st, closeStream := newStream(s.ctx, 0, conn, s.memory)
	defer closeStream()
	var asked pb.Replay
	if st.read(&asked, nil) != nil {
		return nil
	}
	replay := Replay{descriptorOf(asked.Desc), outlineOf(asked.Log), asked.Applied, ident.Shard(asked.SplitOff)}

	// To open a store may take long, and much memory. So it is one at a time, and the keeper is told to wait.
	ctx, stopWaiting := st.keepWaiting()
	defer stopWaiting()
	if s.donating.take(ctx) != nil {
		return nil
	}
	defer s.donating.give()
	remains, donor, err := find(ctx, replay)
	if stopWaiting(); err != nil {
		_ = st.write(&pb.LogPiece{Refusal: err.Error()})
		return nil
	}
	defer remains.Close()

	j, _ := replay.jointWith(donor)
	piece, size := new(pb.LogPiece), 0
	if j.bridge.Until != 0 {
		piece.After = j.index
	}
	err = donor.logsAfter(remains.Rows(), j, func(e *pb.Entry, last bool) bool {
		piece.Entries, piece.Last = append(piece.Entries, e), last
		if size += e.SizeVT(); size < chunkBytes && !piece.Last {
			return true
		}
		sent := st.write(piece) == nil
		piece, size = new(pb.LogPiece), 0
		return sent
	})
	if err != nil {
		_ = st.write(&pb.LogPiece{Refusal: err.Error()})
	}
	return err
}

// keepWaiting sends empty pieces until stop is called. The context ends then, or when the keeper has gone.
func (st *stream) keepWaiting() (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(st.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		for wake.After(ctx, streamTimeout/4) && st.write(new(pb.LogPiece)) == nil {
		}
	}()
	return ctx, func() {
		cancel()
		<-done
	}
}

// logsAfter visits the rest of the first parent's log, the later ones, and then the replica's own, until
// visit returns false. Each log after the first begins with an empty entry at [birthIndex].
func (s Salvageable) logsAfter(from *disk.Store, j joint, visit func(e *pb.Entry, last bool) bool) error {
	parents, index := j.parents, j.index
	if j.bridge.Until != 0 {
		e, err := s.resumption(from, j.bridge)
		if index = j.bridge.Until; err != nil || !visit(e, index == s.LastIndex) {
			return err
		}
	}
	for i, p := range parents {
		more, err := visitLog(from, p.Shard, index+1, p.Log.Last().Index, func(e *pb.Entry) bool { return visit(e, false) })
		child := s.Log
		if i+1 < len(parents) {
			child = parents[i+1].Log
		}
		if !more || !visit(&pb.Entry{Index: birthIndex, Term: child[0].Term}, i == len(parents)-1 && s.LastIndex == birthIndex) {
			return err
		}
		index = birthIndex
	}
	visitOwn := func(e *pb.Entry) bool { return visit(e, e.Index == s.LastIndex) }
	if !s.Remnant {
		_, err := visitLog(from, s.Shard, index+1, s.LastIndex, visitOwn)
		return err
	}
	remains, err := s.read(from)
	if err != nil {
		return err
	}
	for _, e := range remains.Unapplied {
		if e.Index > index && !visitOwn(e) {
			break
		}
	}
	return nil
}

// visitLog reports whether it has visited all the entries from first to last.
func visitLog(from *disk.Store, shard ident.Shard, first, last uint64, visit func(*pb.Entry) bool) (bool, error) {
	log := &raftLog{db: from, shard: shard}
	r := from.Entries(shard)
	defer r.Close()
	for index := first; index <= last; index++ {
		if e, err := log.get(r, index); err != nil || !visit(e) {
			return false, err
		}
	}
	return true, nil
}

// RecoverWithLog is [Store.Recover] from a remnant, with the rest of its log from a donor.
// If it cannot get all of that, at least up to the promised entry of shard logOf, it fails and changes nothing.
func (s *Store) RecoverWithLog(donor ident.Node, shard ident.Shard, r ident.Range, generation uint64, epoch uint32, logOf ident.Shard, promised ident.Entry) error {
	own, err := s.remnantOver(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, streamTimeout)
	defer cancel()
	conn, err := s.Transport.Stream(ctx, donor, transport.KindReplay)
	if err != nil {
		return err
	}
	st, closeStream := newStream(s.ctx, 0, conn, s.memory)
	defer closeStream()
	asked := own.descriptor()
	asked.Range = r
	request := &pb.Replay{Desc: asked.proto(), Log: wireOutline(own.outline(nil)), Applied: own.Applied.Index}
	if logOf != asked.Shard {
		request.SplitOff = uint32(logOf)
	}
	if err := st.write(request); err != nil {
		return err
	}
	first, err := nextPiece(st) // without the lock, since the donor may take long
	if err != nil {
		return err
	}

	return s.rebuild(func() error {
		if !s.started.Load() {
			return errNotStarted
		}
		// A snapshot of other slices may have narrowed the remnant meanwhile.
		now, err := s.remnantOver(r)
		if err != nil {
			return err
		} else if s.groups.get(shard) != nil || !slices.Equal(now.outline(nil), own.outline(nil)) {
			return errors.New("the rows that it was to restart from have been replaced")
		}
		b := s.Disk.DB.NewBatch()
		defer b.Close()
		last, term, err := s.stageLog(shard, r, now, first, st)
		if err == nil && promised.Later(last) {
			err = fmt.Errorf("the donor's log now ends at entry %d, and not at %d", last.Index, promised.Index)
		}
		if err != nil {
			clearLog(b, shard)
			purgeSpans(b, disk.EntrySpan(shard))
			return errors.Join(err, s.fatal(s.Disk.Sync(b)))
		}
		rows := at(Descriptor{Shard: shard, Range: r, Generation: now.cede(b, r).Generation, NextReplica: 1}, now.Applied)
		rows.hard.Term = max(term, now.lastEntry().term)
		return s.restartAlone(b, rows, generation, epoch)
	})
}

// remnantOver finds the remnant that has all of those slices.
func (s *Store) remnantOver(r ident.Range) (remnant, error) {
	found, err := s.remnants(r)
	if err != nil {
		return remnant{}, s.fatal(err)
	}
	if len(found) != 1 || found[0].descriptor().Range.Start > r.Start || found[0].descriptor().Range.End < r.End {
		return remnant{}, errors.New("this node does not have the rows that it was to restart from")
	}
	return found[0], nil
}

// nextPiece waits for a piece that has entries.
func nextPiece(st *stream) (*pb.LogPiece, error) {
	for {
		piece := new(pb.LogPiece)
		if err := st.read(piece, nil); err != nil {
			return nil, err
		} else if piece.Refusal != "" {
			return nil, errors.New(piece.Refusal)
		} else if len(piece.Entries) > 0 {
			return piece, nil
		}
	}
}

// stageLog writes the log of a shard that has no replica here yet: the remnant's entries up to where
// the donor's begin, and then those. It returns the last as the donor numbers it, and the term that it has here.
func (s *Store) stageLog(shard ident.Shard, r ident.Range, own remnant, piece *pb.LogPiece, st *stream) (last ident.Entry, term uint64, err error) {
	next := piece.Entries[0].Index
	if piece.After != 0 {
		next = piece.After + 1
	} else if next == birthIndex { // it has the split, and had not learnt that this was committed
		next = own.splitOff(r.Start) + 1
	}
	if next <= own.Applied.Index || next > own.lastEntry().index+1 {
		return last, 0, fmt.Errorf("the donor's entries begin at %d, which does not fit", next)
	}
	b := s.Disk.DB.NewBatch()
	defer b.Close()
	clearLog(b, shard)
	kept := next - own.Applied.Index - 1
	for _, e := range own.Unapplied[:kept] {
		putEntry(b, shard, e)
	}
	last.Index, term = next-1, own.outline(nil).UpTo(next-1).Last().Term
	replaced := own.Unapplied[kept:]
	if piece.After != 0 {
		last.Index, replaced = piece.Entries[0].Index-1, nil
	}
	for {
		for _, e := range piece.Entries {
			if e.Index == birthIndex {
				replaced = nil // what is left of those is the lower half's
			} else if e.Index != last.Index+1 {
				return last, 0, fmt.Errorf("the donor has sent entry %d in place of %d", e.Index, last.Index+1)
			}
			if len(replaced) > 0 {
				// Terms do not show up a copy that has run elsewhere, since that holds its own elections.
				if replaced[0].Term == e.Term && !bytes.Equal(replaced[0].Data, e.Data) {
					return last, 0, errOtherHistory
				}
				replaced = replaced[1:]
			}
			last, term = ident.Entry{Index: e.Index, Term: e.Term}, max(term, e.Term)
			e.Index, e.Term = next, term // which changes only those after a split or a bridge
			putEntry(b, shard, e)
			next++
		}
		if err := s.fatal(s.Disk.Sync(b)); err != nil || piece.Last {
			return last, term, err
		}
		b.Reset()
		if piece, err = nextPiece(st); err != nil {
			return last, 0, err
		}
	}
}
