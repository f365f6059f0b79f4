package router

import (
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Deliver is a [host.Config]'s. Mail for one known host goes as a [parcel]. What is left over, or is
// not settled there, goes alone as a call, which can wait for its own shard to have a host.
func (r *Router) Deliver(batch []*host.Delivery) {
	var parcels []*parcel
	together := len(batch) > 1 && r.Ready() == nil
	for _, d := range batch {
		var to ident.Node
		size := sizeOfMail(d)
		if together && d.Inquiry == nil && size < parcelBytes {
			to = r.knownHost(d.To.Slice())
		}
		if to == 0 {
			r.deliverAlone(d)
			continue
		}
		at := slices.IndexFunc(parcels, func(p *parcel) bool { return p.to == to })
		if at < 0 {
			at, parcels = len(parcels), append(parcels, &parcel{router: r, to: to})
		}
		if p := parcels[at]; p.add(d, size) {
			p.send()
			parcels = slices.Delete(parcels, at, at+1)
		}
	}
	for _, p := range parcels {
		p.send()
	}
}

// knownHost is the node that [Router.route] would try, or 0.
func (r *Router) knownHost(slice ident.Slice) ident.Node {
	if r.Host.Hosts(slice) {
		return r.Self
	}
	rt := r.routeOf(slice)
	if to := rt.host(); to != 0 && !r.disowned(rt, to) {
		return to
	}
	return 0
}

func sizeOfMail(d *host.Delivery) (size int) {
	for _, m := range d.Mail {
		size += m.SizeVT()
	}
	return size + len(d.From.Key) + len(d.To.Key)
}

// callerOfMail makes the receiver's admission queue fair between kinds of mail.
func callerOfMail(d *host.Delivery) string { return strconv.FormatUint(uint64(d.Topic), 36) }

func (r *Router) deliverAlone(d *host.Delivery) {
	request := &pb.Request{Type: d.To.Type, Key: d.To.Key, Caller: callerOfMail(d), Work: &pb.Request_Delivery{Delivery: encodeDelivery(d)}}
	c := &call{request: request, slice: sliceOf(request), deadline: time.Now().Add(deliveryTimeout)}
	c.done = func(a *pb.Answer) {
		d.Done(host.Receipt{Saved: int(a.Saved), BackupEpoch: a.BackupEpoch, Heard: d.Inquiry != nil && a.Code == "", Held: a.Held, Busy: saysBusy(a), Futile: c.futile})
	}
	r.route(c)
}

func saysBusy(a *pb.Answer) bool {
	return api.Code(a.Code) == api.CodeOverloaded || api.Code(a.Code) == api.CodeUnavailable
}

func encodeDelivery(d *host.Delivery) *pb.Delivery {
	delivery := &pb.Delivery{From: d.From.String(), Mail: d.Mail, BackupEpoch: d.BackupEpoch, Epoch: d.Epoch, Series: d.Series}
	if d.Inquiry != nil {
		delivery.Inquiry = &pb.Inquiry{Oldest: d.Inquiry.Oldest, Answered: d.Inquiry.Answered, Cleared: d.Inquiry.Cleared}
	}
	return delivery
}

func validDelivery(d *pb.Delivery) bool {
	_, ok := ident.ParseActor(d.From)
	return ok && len(d.Mail)+len(d.Inquiry.GetAnswered()) <= journal.MaxMails
}

func decodeDelivery(to ident.Actor, delivery *pb.Delivery) *host.Delivery {
	from, _ := ident.ParseActor(delivery.From)
	d := &host.Delivery{Route: journal.Route{From: from, To: to}, Mail: delivery.Mail, BackupEpoch: delivery.BackupEpoch, Epoch: delivery.Epoch, Series: delivery.Series}
	if inquiry := delivery.Inquiry; inquiry != nil {
		d.Inquiry = &host.Inquiry{Oldest: inquiry.Oldest, Answered: inquiry.Answered, Cleared: inquiry.Cleared}
	}
	return d
}

func (r *Router) serveDelivery(from ident.Node, request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	batch := []*host.Delivery{decodeDelivery(actorOf(request), request.GetDelivery())}
	r.admitMail(from, request.Caller, batch, deadline, func(_ int, receipt host.Receipt, err error) {
		done(answerOf(&pb.Answer{Saved: uint32(receipt.Saved), BackupEpoch: receipt.BackupEpoch, Held: receipt.Held}, err))
	})
}

// admitMail gives a batch to this node's host, as one task of the admission queue.
func (r *Router) admitMail(from ident.Node, caller string, batch []*host.Delivery, deadline time.Time, done func(int, host.Receipt, error)) {
	task := &admission.Task{Flow: admission.Flow{Class: admission.Promised, Node: from, Caller: api.Caller{Token: caller}}, Deadline: deadline}
	for _, d := range batch {
		size := sizeOfMail(d)
		task.Cost, task.Bytes = task.Cost+admission.CostOf(size), task.Bytes+callOverhead+size
		if d.Inquiry != nil {
			task.Cost += len(d.Inquiry.Answered)
		} else if len(d.Mail) > 0 { // one actor takes them in turn, so a round sees only the first run
			task.Cost += len(d.Mail) - 1 + r.Host.CostOfHandler(d.To.Type, d.Mail[0].Message)
		}
	}
	task.Start = func(_ time.Duration, refusal *api.Error) {
		var err error = refusal
		switch refusal {
		case nil:
			r.Host.ReceiveBatch(batch, done)
			return
		case admission.ErrStopping:
			err = host.ErrNotHost
		}
		for i := range batch {
			done(i, host.Receipt{}, err)
		}
	}
	r.Queue.Submit(task)
}
