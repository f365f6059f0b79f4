package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/internal/wake"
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

// errOtherHistory says that two logs have different entries of the same index and term.
var errOtherHistory = errors.New("the two logs are of different histories")

// A Replay is what a keeper asks of a donor.
type Replay struct {
	Descriptor // of its remnant, with the slices that are to restart
	Log        ident.Outline
	Applied    uint64
}

// JointWith reports whether a replica that was set aside can be the donor, and after which entry.
func (r Replay) JointWith(donor Salvageable) (joint uint64, ok bool) {
	joint, ok = donor.Log.Continues(r.Log, r.Applied)
	// After a split its log says nothing of the other half.
	covers := donor.Range.Start <= r.Range.Start && r.Range.End <= donor.Range.End
	return joint, ok && covers && donor.Shard == r.Shard && donor.Epoch == r.Epoch
}

// FindDonor picks and opens the store that is to answer a [Replay].
type FindDonor func(context.Context, Replay) (*disk.Remains, Salvageable, error)

// SendLog serves a stream of [transport.KindReplay]. It returns an error only if the donor's log could not be read.
func (s *Store) SendLog(conn net.Conn, find FindDonor) error {
	st, closeStream := s.newStream(conn)
	defer closeStream()
	var asked pb.Replay
	if st.read(&asked, nil) != nil {
		return nil
	}
	replay := Replay{descriptorOf(asked.Desc), outlineOf(asked.Log), asked.Applied}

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

	joint, _ := replay.JointWith(donor)
	piece, size := new(pb.LogPiece), 0
	err = donor.entriesAfter(remains.Rows(), joint, func(e *pb.Entry) bool {
		piece.Entries, piece.Last = append(piece.Entries, e), e.Index == donor.LastIndex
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

// entriesAfter visits the rest of the log in order, until visit returns false.
func (s Salvageable) entriesAfter(from *disk.Store, index uint64, visit func(*pb.Entry) bool) error {
	if s.Remnant {
		remains, err := s.read(from)
		if err != nil {
			return err
		}
		for _, e := range remains.Unapplied {
			if e.Index > index && !visit(e) {
				break
			}
		}
		return nil
	}
	log := &raftLog{db: from, shard: s.Shard}
	r := from.Entries(s.Shard)
	defer r.Close()
	for index++; index <= s.LastIndex; index++ {
		if e, err := log.get(r, index); err != nil || !visit(e) {
			return err
		}
	}
	return nil
}

// RecoverWithLog is [Store.Recover] from a remnant, with the rest of its log from a donor.
// If it cannot get all of that, at least up to the promised entry, it fails and changes nothing.
func (s *Store) RecoverWithLog(donor ident.Node, shard ident.Shard, r ident.Range, generation uint64, epoch uint32, promised ident.Entry) error {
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
	st, closeStream := s.newStream(conn)
	defer closeStream()
	asked := own.descriptor()
	asked.Range = r
	if err := st.write(&pb.Replay{Desc: asked.proto(), Log: wireOutline(own.outline(nil)), Applied: own.Applied.Index}); err != nil {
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
		} else if s.group(shard) != nil || !slices.Equal(now.outline(nil), own.outline(nil)) {
			return errors.New("the rows that it was to restart from have been replaced")
		}
		b := s.Disk.DB.NewBatch()
		defer b.Close()
		last, err := s.stageLog(shard, now, first, st)
		if err == nil && promised.Later(ident.Entry{Index: last.Index, Term: last.Term}) {
			err = fmt.Errorf("the donor's log now ends at entry %d, and not at %d", last.Index, promised.Index)
		}
		if err != nil {
			clearLog(b, shard)
			purgeSpans(b, disk.EntrySpan(shard))
			return errors.Join(err, s.fatal(s.Disk.Sync(b)))
		}
		rows := at(Descriptor{Shard: shard, Range: r, Generation: now.cede(b, r).Generation, NextReplica: 1}, now.Applied)
		rows.hard.Term = max(last.Term, now.lastEntry().term)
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

// stageLog writes the log of a shard that has no replica here yet: the remnant's entries up to
// where the donor's begin, and then those. It returns the last.
func (s *Store) stageLog(shard ident.Shard, own remnant, piece *pb.LogPiece, st *stream) (last *pb.Entry, err error) {
	next := piece.Entries[0].Index
	if next <= own.Applied.Index || next > own.lastEntry().index+1 {
		return nil, fmt.Errorf("the donor's entries begin at %d, which does not fit", next)
	}
	b := s.Disk.DB.NewBatch()
	defer b.Close()
	clearLog(b, shard)
	kept := next - own.Applied.Index - 1
	for _, e := range own.Unapplied[:kept] {
		putEntry(b, shard, e)
	}
	for replaced := own.Unapplied[kept:]; ; {
		for _, last = range piece.Entries {
			if last.Index != next {
				return nil, fmt.Errorf("the donor has sent entry %d in place of %d", last.Index, next)
			}
			if next++; len(replaced) > 0 {
				// Terms do not show up a copy that has run elsewhere, since that holds its own elections.
				if replaced[0].Term == last.Term && !bytes.Equal(replaced[0].Data, last.Data) {
					return nil, errOtherHistory
				}
				replaced = replaced[1:]
			}
			putEntry(b, shard, last)
		}
		if err := s.fatal(s.Disk.Sync(b)); err != nil || piece.Last {
			return last, err
		}
		b.Reset()
		if piece, err = nextPiece(st); err != nil {
			return nil, err
		}
	}
}
