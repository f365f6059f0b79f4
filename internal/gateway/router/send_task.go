package router

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/host"
)

// arrival is a send at the node that is taken for its host.
type arrival struct {
	send   *api.Send
	origin origin
	waited time.Duration // in the queue, and for the disks
	place  int32         // among its origin's
	slice  ident.Slice
}

func (a *arrival) finish(result api.Result, outcome pb.Outcome) {
	a.origin.answered(a, result, outcome)
	*a = arrival{}
}

// origin is where sends came from. Each is answered as soon as it has an answer, so a slow actor holds up no other's.
type origin interface {
	// answered has a result only if the outcome is DONE. It must not block.
	answered(*arrival, api.Result, pb.Outcome)
}

// sendTask is sends that wait in the admission queue as one, and then go to the host as one batch.
//
// One of them may keep it in a mailbox long after the others have stopped being counted. So it lets go of each that is answered.
type sendTask struct {
	admission.Task
	router   *Router
	arrivals []arrival
	refused  *refusals     // of the batch that it is a part of; nil for single sends
	held     time.Duration // from when the first single send came until it entered the queue
	latest   time.Time     // of its sends' deadlines
	batch    host.Batch
}

func newSendTask(r *Router, flow admission.Flow, deadline time.Time, refused *refusals) *sendTask {
	t := &sendTask{Task: admission.Task{Flow: flow, Deadline: deadline}, router: r, refused: refused, latest: deadline}
	t.Start = t.start
	return t
}

// count adds what a send takes of processors and memory.
func (t *sendTask) count(s *api.Send) {
	size := len(s.Key) + len(s.ID) + len(s.After) + len(s.Body)
	for _, id := range s.MoreAfter {
		size += len(id)
	}
	t.Cost += admission.CostOf(size) + t.router.Host.CostOfHandler(s.Type, s.Message)
	t.Bytes += callOverhead + size
}

func (t *sendTask) start(waited time.Duration, refusal *api.Error) {
	r := t.router
	var shard ident.Range
	var unsaved time.Duration
	sends := make([]*api.Send, 0, len(t.arrivals))
	for i := range t.arrivals {
		a := &t.arrivals[i]
		if !shard.Contains(a.slice) {
			shard, unsaved = r.Table().Locate(a.slice).Range, r.Host.CommitDelay(a.slice, t.Caller)
		}
		a.waited = t.held + waited + unsaved
		switch shared := t.refused.ofPredecessor(a.send); {
		case refusal == admission.ErrStopping:
			t.end(a, api.Ack{}, host.ErrNotHost)
		case refusal != nil:
			t.end(a, api.Ack{}, refusal)
		case shared != nil:
			t.end(a, api.Ack{}, shared)
		case unsaved > admission.MaxWait:
			r.Queue.Refused(admission.ErrDisks)
			t.end(a, api.Ack{}, admission.ErrDisks)
		default:
			t.arrivals[len(sends)] = *a
			sends = append(sends, a.send)
		}
	}
	if clear(t.arrivals[len(sends):]); len(sends) > 0 {
		t.batch.Sends, t.batch.Deadline, t.batch.Answer = sends, t.Deadline, t.answer
		r.Host.SendBatch(&t.batch)
	}
}

// answer takes the host's.
func (t *sendTask) answer(i int, ack api.Ack, err error) {
	a := &t.arrivals[i]
	if err == nil || !api.HasCode(err, api.CodeUnknownType) {
		t.end(a, ack, err)
		return
	}
	request := encodeSend(a.send) // another release may have had it
	t.router.serveFirstAnswer(request, request.GetSend(), err, t.Deadline, func(first *pb.Answer) {
		a.finish(resultOf(first), first.Outcome)
	})
}

func (t *sendTask) end(a *arrival, ack api.Ack, err error) {
	result, outcome := api.Result{Waited: a.waited}, pb.Outcome_DONE
	if err == nil {
		result.Ack = ack
	} else if result.Err, _ = errors.AsType[*api.Error](err); result.Err == nil {
		outcome = answerOf(nil, err).Outcome
	} else if result.Err.Code == api.CodeOverloaded {
		t.router.Host.NoteRefusal(t.Caller.Token)
		t.refused.add(a.send, result.Err)
	}
	a.finish(result, outcome)
}

// refusals are the 429s that a batch's sends have had. A successor shares its predecessor's, or the host would hold
// it, and with it the response, in vain. Once it has been handed on, only the host can say "not applied". It may be nil.
type refusals struct {
	any atomic.Bool
	mu  sync.Mutex
	by  map[message]*api.Error
}

type message struct {
	actor ident.Actor
	id    string
}

func (rs *refusals) add(s *api.Send, refusal *api.Error) {
	if rs == nil {
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if !rs.any.Swap(true) {
		rs.by = map[message]*api.Error{}
	}
	rs.by[message{s.Actor(), s.ID}] = refusal
}

func (rs *refusals) ofPredecessor(s *api.Send) *api.Error {
	if rs == nil || !rs.any.Load() {
		return nil
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, id := range s.AfterIDs() {
		if refusal := rs.by[message{s.Actor(), id}]; refusal != nil {
			return refusal
		}
	}
	return nil
}
