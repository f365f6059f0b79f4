package host

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// unpark carries out an operator's order. A skip of mail that may repeat forgotten mail comes back
// undone, and is given again once its sender has agreed: see [journal.Forgotten.AllowSkip].
func (sh *shard) unpark(a ident.Actor, o *order, done func(api.Ack, error)) {
	sh.accept(a, admission.Promised, &job{kind: orderJob, order: o, done: func(ack api.Ack, err error) {
		if err != nil || o.piece == nil {
			done(ack, err)
			return
		}
		go func() {
			if leave, err := sh.scan.askLeave(o.piece); err != nil {
				done(api.Ack{}, err)
			} else {
				sh.unpark(a, &order{id: o.id, skip: true, leave: leave}, done)
			}
		}()
	}})
}

// askLeave asks again if an answer is lost on its way.
func (s *scan) askLeave(piece *pb.Pair) (*pb.ScanAnswer, error) {
	ctx, cancel := context.WithTimeout(s.session.Context(), api.DefaultTimeout)
	defer cancel()
	from, _ := ident.ParseActor(piece.From)
	for {
		leave, err := s.peers()(ctx, &pb.ScanQuestion{For: pb.ScanQuestion_SKIP, Cursor: journal.CursorAt(from.Slice()), Pairs: []*pb.Pair{piece}})
		if _, answered := errors.AsType[*api.Error](err); answered || err == nil || !wake.After(ctx, firstRetry) {
			return leave, err
		}
	}
}

// giveLeave is the sender's part.
func (s *scan) giveLeave(q *pb.ScanQuestion) (*pb.ScanAnswer, error) {
	forgotten := s.forgotten.Load()
	if forgotten == nil || len(q.Pairs) != 1 {
		return nil, journal.ErrScanning
	}
	give := forgotten.AllowSkip
	if q.For == pb.ScanQuestion_RETRY {
		give = forgotten.NoteRetry
	}
	answer, err := give(q.Pairs[0])
	if err == journal.ErrEnded {
		err = ErrNotHost
	}
	return answer, err
}
