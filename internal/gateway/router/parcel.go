package router

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/host"
)

const (
	// A parcel is full with so many pieces of mail, or bytes.
	parcelPieces, parcelBytes = 128, 64 << 10
	// receiptsWait is how long a receipt waits for the rest of its parcel's.
	receiptsWait = 10 * time.Millisecond
)

// parcel is deliveries on their way to one node, in one request.
//
// No receipt may wait long for a slow receiver's, so an answer may have only some, and a ticket with which to ask for the rest.
// To send those deliveries again instead would make a busy receiver's work grow with its backlog.
type parcel struct {
	router        *Router
	to            ident.Node
	open          []*host.Delivery // nil once it has its receipt
	pieces, bytes int
}

// add reports whether the parcel is now full.
func (p *parcel) add(d *host.Delivery, size int) bool {
	p.open, p.pieces, p.bytes = append(p.open, d), p.pieces+len(d.Mail), p.bytes+size
	return p.pieces >= parcelPieces || p.bytes >= parcelBytes
}

func (p *parcel) send() {
	switch r := p.router; {
	case len(p.open) == 1:
		r.deliverAlone(p.open[0])
	case p.to == r.Self:
		r.admitMail(r.Self, callerOfMail(p.open[0]), slices.Clone(p.open), time.Now().Add(deliveryTimeout), func(i int, receipt host.Receipt, err error) {
			p.settle(receiptOf(i, receipt, err))
		})
	default:
		all := make([]*pb.Delivery, len(p.open))
		for i, d := range p.open {
			all[i] = encodeDelivery(d)
			all[i].To = d.To.String()
		}
		p.ask(p.open[0], &pb.Parcel{Deliveries: all})
	}
}

// ask awaits an answer for as long as the node hosts one of the receivers. For the others it answers by itself, if it loses them.
func (p *parcel) ask(first *host.Delivery, work *pb.Parcel) {
	r, now := p.router, time.Now()
	c := &call{request: &pb.Request{Caller: callerOfMail(first), Work: &pb.Request_Parcel{Parcel: work}}, slice: first.To.Slice(), tried: now}
	r.ask(p.to, c.request, now.Add(deliveryTimeout), r.whileHost(c, p.to, p.answered))
}

func (p *parcel) answered(a *pb.Answer) {
	for _, receipt := range a.Receipts {
		p.settle(receipt)
	}
	for i, d := range p.open {
		if d != nil && a.Ticket != 0 {
			p.ask(d, &pb.Parcel{Ticket: a.Ticket})
			return
		} else if d != nil {
			p.settle(&pb.Receipt{Index: uint32(i), Outcome: a.Outcome, Busy: saysBusy(a)})
		}
	}
}

func (p *parcel) settle(receipt *pb.Receipt) {
	if int(receipt.Index) >= len(p.open) || p.open[receipt.Index] == nil {
		return
	}
	d := p.open[receipt.Index]
	if p.open[receipt.Index] = nil; receipt.Outcome == pb.Outcome_DONE {
		d.Done(host.Receipt{Saved: int(receipt.Saved), BackupEpoch: receipt.BackupEpoch, Busy: receipt.Busy})
	} else {
		p.router.deliverAlone(d)
	}
}

func receiptOf(i int, receipt host.Receipt, err error) *pb.Receipt {
	if err != nil {
		a := answerOf(nil, err)
		return &pb.Receipt{Index: uint32(i), Outcome: a.Outcome, Busy: saysBusy(a)}
	}
	return &pb.Receipt{Index: uint32(i), Outcome: pb.Outcome_DONE, Saved: uint32(receipt.Saved), BackupEpoch: receipt.BackupEpoch}
}

func checkParcel(request *pb.Request, parcel *pb.Parcel) error {
	bad := func(d *pb.Delivery) bool {
		to, ok := ident.ParseActor(d.To)
		return !ok || !ident.ValidKey(to.Key) || !validDelivery(d) || d.Inquiry != nil
	}
	if request.Slice != nil || len(parcel.Deliveries) > parcelPieces || slices.ContainsFunc(parcel.Deliveries, bad) {
		return errors.New("bad parcel")
	}
	return nil
}

func (r *Router) serveParcel(from ident.Node, request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	work := request.GetParcel()
	if found, ok := r.tickets.LoadAndDelete(work.Ticket); ok {
		found.(*receipts).await(done)
		return
	} else if len(work.Deliveries) == 0 || r.Ready() != nil {
		done(&pb.Answer{Outcome: pb.Outcome_LOST})
		return
	}
	batch := make([]*host.Delivery, len(work.Deliveries))
	for i, d := range work.Deliveries {
		to, _ := ident.ParseActor(d.To)
		batch[i] = decodeDelivery(to, d)
	}
	r.admitMail(from, request.Caller, batch, deadline, (&receipts{router: r, missing: len(batch), answer: done}).add)
}

// receipts gathers those of a parcel that this node has been sent.
type receipts struct {
	router *Router

	mu      sync.Mutex
	missing int
	unsent  []*pb.Receipt
	answer  func(*pb.Answer) // nil while the sender has a ticket, which is good once
	timer   *time.Timer      // runs while there are both unsent and answer
}

func (rs *receipts) add(i int, receipt host.Receipt, err error) {
	rs.mu.Lock()
	rs.unsent, rs.missing = append(rs.unsent, receiptOf(i, receipt, err)), rs.missing-1
	rs.unlock()
}

func (rs *receipts) await(answer func(*pb.Answer)) {
	rs.mu.Lock()
	rs.answer = answer
	rs.unlock()
}

// unlock also sees that the unsent receipts leave in time.
func (rs *receipts) unlock() {
	complete := rs.missing == 0
	if !complete && rs.timer == nil && rs.answer != nil && len(rs.unsent) > 0 {
		wait := receiptsWait
		if zztrace.On('r') {
			wait *= 3
		}
		rs.timer = time.AfterFunc(wait, rs.tell)
	}
	if rs.mu.Unlock(); complete {
		rs.tell()
	}
}

func (rs *receipts) tell() {
	rs.mu.Lock()
	answer, a := rs.answer, &pb.Answer{Outcome: pb.Outcome_DONE, Receipts: rs.unsent}
	if answer == nil {
		rs.mu.Unlock()
		return
	} else if rs.timer != nil {
		rs.timer.Stop()
	}
	if rs.answer, rs.unsent, rs.timer = nil, nil, nil; rs.missing > 0 {
		tickets, ticket := &rs.router.tickets, rs.router.Env.Rand.Uint64()|1 // random, so that no earlier process's is taken for it
		a.Ticket = ticket
		tickets.Store(ticket, rs)
		time.AfterFunc(deliveryTimeout, func() { tickets.Delete(ticket) }) // the sender may be gone
	}
	rs.mu.Unlock()
	answer(a)
}
