package host

import (
	"context"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Delivery is a run of mail, beginning with the oldest that its route has.
type Delivery struct {
	journal.Route
	Mail        []*pb.Mail
	Inquiry     *Inquiry // in place of mail
	BackupEpoch uint64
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

// DeliverFunc gets a delivery to its receiver's host. It never blocks, and calls
// done once. A delivery that failed has an empty receipt.
type DeliverFunc func(d *Delivery, done func(Receipt))

// Receive applies mail from another actor. It calls done once, with an error only
// if none of the mail is saved.
func (h *Host) Receive(d *Delivery, done func(Receipt, error)) {
	sh := h.shardOf(d.To.Slice())
	if sh == nil || len(d.Mail) == 0 && d.Inquiry == nil {
		done(Receipt{}, ErrNotHost)
		return
	}
	sh.session.SeeBackupEpoch(d.BackupEpoch)
	if d.Inquiry != nil {
		sh.answerInquiry(d, done)
		return
	}

	from, jobs := d.From.String(), make([]*job, len(d.Mail))
	for i, m := range d.Mail {
		jobs[i] = &job{message: m.Message, body: m.Body, trace: m.Trace, cause: m.Cause, scope: m.Scope, from: from, number: m.Number, oldest: i == 0, exchange: m.Exchange}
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
	sh.accept(d.To, admission.Promised, jobs...)
}

// whenAnswered has done called once all jobs are, with how many came before the first that failed, and its error.
func whenAnswered(jobs []*job, done func(saved int, failure error)) {
	var (
		mu      sync.Mutex
		open    = len(jobs)
		saved   = len(jobs) // until one fails
		failure error
	)
	for i, j := range jobs {
		j.done = func(_ api.Ack, err error) {
			mu.Lock()
			if err != nil && i < saved {
				saved, failure = i, err
			}
			open--
			last := open == 0
			mu.Unlock()
			if last {
				done(saved, failure)
			}
		}
	}
}
