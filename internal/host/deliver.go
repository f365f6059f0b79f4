package host

import (
	"context"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Delivery is a run of mail, beginning with the oldest that its route has.
type Delivery struct {
	journal.Route // with its first piece's kind for a topic
	Mail          []*pb.Mail
	Inquiry       *Inquiry // in place of mail
	BackupEpoch   uint64
	Epoch         uint32 // of the sender's shard
	Series        uint64 // is added to every number
	// Done is called once, at the sender. A delivery that failed has an empty receipt.
	Done func(Receipt)
}

// Receipt answers a [Delivery].
type Receipt struct {
	Saved       int // how many of its first pieces have had their turn, now or before
	BackupEpoch uint64
	// Heard says that an [Inquiry] has had its effect, and Held that the route's mail is parked.
	Heard, Held bool
	// Busy says that the receiver's node refused the rest for lack of room, or did not answer in time.
	Busy bool
	// Futile, unless nil, says that the receiver's shard is cut off, and ends when it is
	// back. All receipts from that shard share one context.
	Futile context.Context
}

// ReceiveBatch applies mail from other actors, which may be for any shards. It never blocks.
// It calls done once for each delivery, with an error only if none of its mail is saved.
func (h *Host) ReceiveBatch(batch []*Delivery, done func(i int, receipt Receipt, err error)) {
	h.requests.Add(uint64(len(batch)))
	all := make([]arrival, 0, len(batch))
	for i, d := range batch {
		sh := h.find(d.To.Slice())
		if sh == nil || len(d.Mail) == 0 && d.Inquiry == nil {
			done(i, Receipt{}, ErrNotHost)
			continue
		} else if epoch, _ := h.Recovered(d.From.Slice()); d.Epoch < epoch {
			done(i, Receipt{}, errOldEpoch)
			continue
		}
		sh.session.SeeBackupEpoch(d.BackupEpoch)
		all = append(all, arrival{shard: sh, actor: d.To, jobs: sh.mailJobs(d, func(r Receipt, err error) { done(i, r, err) })})
	}
	acceptAll(admission.Promised, all)
}

// mailJobs makes a delivery's jobs, the last of whose answers calls done.
func (sh *shard) mailJobs(d *Delivery, done func(Receipt, error)) jobList {
	if d.Inquiry != nil {
		return inquiryJobs(d, done)
	}
	from, jobs := d.From.String(), make([]*job, len(d.Mail))
	for i, m := range d.Mail {
		jobs[i] = &job{kind: mailJob, message: m.Message, body: m.Body, trace: m.Trace, cause: m.Cause, scope: m.Scope, from: from, number: d.Series + m.Number, oldest: i == 0, exchange: m.Exchange}
		jobs[i].repeat, jobs[i].doubt = m.Repeat, m.Doubt
		if m.Ending != 0 {
			jobs[i].result = &pb.Result{Ending: m.Ending, Data: m.Body}
		}
	}
	whenAnswered(jobs, func(saved int, failure error) {
		if saved == 0 {
			done(Receipt{}, failure)
		} else {
			done(Receipt{Saved: saved, BackupEpoch: sh.session.BackupEpoch()}, nil)
		}
	})
	return listOf(jobs...)
}

// whenAnswered has done called once all jobs are, with how many came before the first that failed, and its error.
func whenAnswered(jobs []*job, done func(saved int, failure error)) {
	all := &struct {
		sync.Mutex
		open    int
		saved   int // all, until one fails
		failure error
	}{open: len(jobs), saved: len(jobs)}
	for i, j := range jobs {
		j.done = func(_ api.Ack, err error) {
			all.Lock()
			if err != nil && i < all.saved {
				all.saved, all.failure = i, err
			}
			all.open--
			last := all.open == 0
			all.Unlock()
			if last {
				done(all.saved, all.failure)
			}
		}
	}
}

var (
	errHeld = api.Errorf(api.CodePredecessorMissing, "a message from this sender is parked")
	// errOldEpoch is for mail that a scan could not have seen.
	errOldEpoch = api.Errorf(api.CodeUnavailable, "the sender's shard has been recovered since this mail left it")
)

func (a *activation) screenMail(j *job) (owed bool, err error) {
	standing, err := a.journal.Expects(j.from, j.number, j.oldest)
	switch {
	case err != nil:
		return false, err
	case standing == journal.Early:
		return false, api.Errorf(api.CodePredecessorMissing, "message %d from %s is ahead of its turn", j.number, j.from)
	case standing == journal.Held:
		return false, errHeld
	case standing == journal.Repeat:
		a.answerWhenSaved(j, api.Ack{}, nil)
		return false, nil
	case j.result != nil:
		return a.screenAnswer(j)
	case j.repeat: // a question that is dropped times out
		return false, a.aside(j, journal.Drop(j.piece(), false), func() { a.shard.answer(j, api.Ack{}, nil) })
	case j.doubt != pb.Doubt_NO_DOUBT:
		return false, a.parkDoubtful(j, j.doubt)
	}
	return true, nil
}

func (j *job) piece() journal.Piece {
	return journal.Piece{Number: j.number, Cause: j.cause, Scope: j.scope, Record: &pb.Record{From: j.from, Result: j.result}}
}

// doubts says why mail is in doubt, as an operator is told.
var doubts = map[pb.Doubt]struct{ kind, reason string }{
	pb.Doubt_LISTED_ROOT: {api.Traced, "a forced recovery has lost turns that came of the same client's message, and their mail has not all been sent again in the same form, so this may repeat some of it; " +
		"see `keelhaul mail` and this actor's history, and skip it if it repeats mail that is still listed, or retry it if it is news"},
	pb.Doubt_LISTED_SUM: {api.Traced, "it comes of several beats of a timer, of which a forced recovery may have lost some whose mail was applied; " +
		"leave it parked, and it is applied once later beats have been dropped in place of those; see `keelhaul mail`"},
	journal.DoubtUnreleased: {api.Unreleased, "a forced recovery has forgotten mail that has not been sent again, and this may do the same work in another form; " +
		"see `keelhaul mail` and this actor's history, and skip it if it repeats mail that is still listed, or retry it if it is news; " +
		"`keelhaul mail release` lets it through, unless a further recovery has made its sender forget it"},
	pb.Doubt_UNTRACED: {api.Untraced, "its sender was recovered by force, and some of the mail that the recovery forgot cannot be traced, so any may be a repeat; " +
		"see `keelhaul mail`, skip what is a repeat, and then run `keelhaul mail release`"},
	pb.Doubt_BEHIND_GAP: {api.Lost, "this actor was recovered by force, and has lost the turns of the messages before this one, and perhaps of this one, whose calls would now get new keys; " +
		"see what the services have been asked, and skip it if its calls were made, or else retry it, which also lets those behind it through"},
	pb.Doubt_LOST_AT_BOTH: {api.Lost, "this actor has lost messages of that sender, which has since lost the turns that sent them, so this may be one of them again; " +
		"skip it if you have made up for it, or will since `keelhaul mail` lists it, and retry it if it is news; `keelhaul mail release` lets all such mail through"},
}

// parkDoubtful parks mail that only a person can tell from a repeat.
func (a *activation) parkDoubtful(j *job, doubt pb.Doubt) error {
	sh := a.shard
	p := &pb.Stuck{Record: j.record(sh.timeOf(j)), Timer: []byte(j.timer), Number: max(j.number, uint64(j.setAt)), Cause: j.cause, Scope: j.scope, Doubtful: true, Doubt: doubt}
	p.Record.Node, p.Record.Reason = sh.Name, doubts[doubt].reason
	if doubt == journal.DoubtUnreleased { // its retry answers for a gap too
		if _, behindGap, err := a.journal.ScopeOf(j.piece()); err != nil {
			return err
		} else if behindGap {
			p.Record.Reason += "; besides, " + doubts[pb.Doubt_BEHIND_GAP].reason
		}
	}
	sh.complaint.Do(func() {
		sh.Env.Log.Error("parking a message that may have come before a forced recovery; see `keelhaul parked`", "actor", a.actor.String(), "id", idOf(p), "message", j.message)
	})
	wake.Up(sh.parking.wake)
	return a.park(j, p, func() { sh.answer(j, api.Ack{}, errHeld) })
}
