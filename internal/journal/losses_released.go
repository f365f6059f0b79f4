package journal

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An operator makes up for a loss by ordinary messages, and then releases it. A later recovery may keep a replica of
// the receiver that has the making up and not the release. Two facts keep that from being done twice:
//
//   - Before a release takes a loss off the list, the sender notes it, with the receiver's last turn. A replica that has
//     the listed row and that turn lacks nothing of that moment but the release. So its scan takes the release over.
//   - Each row of the list says in which epoch it was first listed. Making up comes later in the same log, so a replica
//     that has any of it has that row too. Whatever else went back, the operator is told that an earlier list had the loss.

// notedReleasesVersion brought both.
const notedReleasesVersion = 13

// notesAtOnce is how many senders a release asks at a time.
const notesAtOnce = 32

// noteAtSenders returns once each sender has saved the sum of the losses that are about to be released.
func (s *MailWitness) noteAtSenders(ctx context.Context, peers Peers, sums []*pb.Forgotten) error {
	if !s.mayWrite(notedReleasesVersion) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, api.DefaultTimeout)
	defer cancel()
	var notes errgroup.Group
	notes.SetLimit(notesAtOnce)
	for _, sum := range sums {
		notes.Go(func() error { return s.noteAtSender(ctx, peers, sum) })
	}
	return notes.Wait()
}

func (s *MailWitness) noteAtSender(ctx context.Context, peers Peers, sum *pb.Forgotten) error {
	from, _ := ident.ParseActor(sum.From)
	to, _ := ident.ParseActor(sum.To)
	head, err := s.head(ownerOf(to))
	if err != nil {
		return s.checked(err)
	}
	last, err := s.turnAt(ownerOf(to), head.Position)
	if err != nil {
		return err
	}
	release := &pb.Release{Settled: proto.CloneOf(sum), Position: head.Position, Token: last.GetToken(), Epoch: s.desc.Epoch}
	release.Settled.From, release.Settled.To = "", ""
	pair := &pb.Pair{From: sum.From, To: sum.To, Releases: []*pb.Release{release}}
	question := &pb.ScanQuestion{For: pb.ScanQuestion_NOTE_RELEASE, Cursor: CursorAt(from.Slice()), Pairs: []*pb.Pair{pair}}
	for {
		_, err := peers(ctx, question)
		if err == nil {
			return nil
		}
		if !wake.After(ctx, scanRetry) {
			const why = "the release has stopped, since the shard of %s, whose mail was lost, did not answer; run it again: %v"
			return api.Errorf(api.CodeUnavailable, why, sum.From, err)
		}
	}
}

// noteReleases is the sender's part.
func (s *MailWitness) noteReleases(pairs []*pb.Pair) error {
	step := new(pb.ScanStep)
	for _, pair := range pairs {
		from, _ := ident.ParseActor(pair.From)
		for _, r := range pair.Releases {
			key := noteKey(ownerOf(from), pair.To, noteReleased, r.Settled.GetNumber(), uint64(r.Epoch))
			step.Rows = append(step.Rows, &pb.Row{Key: key, Value: codec.Encode(r)})
		}
	}
	return s.commitScan(step)
}

// missedRelease is the sum after the release of a row that is still listed, if the receiver has the turn at which that came.
func (s *MailRecovery) missedRelease(to owner, pair *pb.Pair, listed *pb.Forgotten) (*pb.Forgotten, error) {
	for _, r := range pair.Releases {
		if r.Settled.GetNumber() != listed.Number || r.Settled.GetCountedIn() != listed.CountedIn || !anyLost(listed) {
			continue
		}
		turn, err := s.turnAt(to, r.Position)
		if err != nil {
			return nil, err
		}
		if turn != nil && turn.Token == r.Token {
			r.Settled.From, r.Settled.To = pair.From, pair.To
			return r.Settled, nil
		}
	}
	return nil, nil
}

// dateLoss gives a row its epochs. listed is the row that it replaces, and is empty if there was none.
func (s *MailRecovery) dateLoss(row, listed *pb.Forgotten, releases []*pb.Release) {
	if !s.mayWrite(notedReleasesVersion) {
		return
	}
	row.ListedIn, row.CountedIn = s.desc.Epoch, s.desc.Epoch
	if anyLost(listed) {
		row.ListedIn = listed.ListedIn
	}
	for _, r := range releases {
		upTo := r.Settled.GetNumber()
		if slices.ContainsFunc(row.Losses, func(l *pb.Loss) bool { return l.After < upTo }) {
			row.ListedIn = min(row.ListedIn, r.Epoch)
		}
	}
}

// mayHaveBeenListed reports whether the list of an earlier recovery may have had a loss. A row without an epoch does not say.
func mayHaveBeenListed(lost *pb.Forgotten, epoch uint32) bool {
	return lost.Kind == pb.Forgotten_LOST && max(lost.ListedIn, 1) < epoch
}

// turnAt is nil unless the history has an actor's turn at that position.
func (s access) turnAt(o owner, position uint64) (*pb.Record, error) {
	for _, k := range historyRing.live(s.proposedEras().current) {
		turn := new(pb.Record)
		found, err := s.get(o.key(k, nil, be64(position)), turn)
		if found || err != nil {
			return turn, s.checked(err)
		}
	}
	return nil, nil
}
