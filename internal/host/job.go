package host

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/ops/tracing"
)

// jobKind says where a job comes from, and so which of its fields are set when it is admitted.
type jobKind uint8

const (
	errandJob  jobKind = iota // takes no turn
	sendJob                   // a client's message
	mailJob                   // another actor's
	inquiryJob                // a part of an [Inquiry], which takes no turn
	timerJob                  // a timer or a sequel
	attemptJob                // what came of an attempt at the call that its timer holds; it takes no turn
	orderJob                  // about a parked message, whose fields it gets when it is screened
)

// job is a message on its way to a turn, or other work that must come between an actor's turns.
//
// The fields that every send needs come first, so that it touches few lines of the processor's cache.
type job struct {
	kind    jobKind
	slow    bool // its handler overran, now or on an earlier try, or could not be run
	onTrial bool // work has less room than its handler's forecast asks for
	pulled  bool // from an agenda, by a [firing] that has waited for room
	paid    bool // a timer whose run has had its turn in the admission queue: see [unpaid]
	timed   bool // see [sendSteps]
	next    *job // in its [jobList]

	to   *activation     // once it is admitted
	held admission.Claim // what it was admitted at
	work admission.Claim // on the workspace
	span *tracing.Span   // of its turn, if that is traced

	// A client.
	batch  *Batch
	index  int       // in that
	began  time.Time // its run
	send   *api.Send
	id     string
	after  []api.Predecessor // that are not yet known to have had their turns
	linked []string          // what it must wait for besides; see [link]
	ahead  *bodyAhead        // nil unless its actor is busy

	message string
	body    []byte
	digest  journal.Digest // of those two, once it has been needed
	now     time.Time      // of its turn
	run     run            // of its handler
	trace   string
	cause   app.Cause // as stored with mail or a timer
	scope   *pb.Scope // likewise

	// An actor.
	from   string
	number uint64
	oldest bool     // the sender has no earlier mail for this actor
	repeat bool     // as in [pb.Mail]
	doubt  pb.Doubt // likewise; in an inquiry, any means that its sender still has one

	// A timer. Its message is looked up when its turn comes.
	timer string
	setAt ident.Position
	fired *pb.Timer  // its row
	line  *timerLine // nil unless it has let earlier ones go first, or is one of those

	// A question, or a sequel.
	exchange string
	result   *pb.Result // a sequel's
	service  string     // that it came from

	attempt *attempt  // at the call that timer holds, or that order names
	order   *order    // about a parked message, which the job then becomes
	parked  *pb.Stuck // that message

	// errand is all that the job does, in place of a turn. Unless it returns an error, it sees to the answer.
	errand func(*activation, *job) error

	step  *app.Step            // that a worker has been asked for, ahead of its turn
	crash string               // how its handler crashed a worker process, if it did
	wrote int                  // by a run whose output had no room, beyond what it was given
	burst *burst               // with which it has waited for that
	done  func(api.Ack, error) // unless it has a batch
}

// warm reads a byte of each part of memory that a client's turn begins with, of those that never change.
func (j *job) warm() (sum byte) {
	s := j.send
	if s == nil {
		return 0
	}
	if len(s.Body) > 0 && s.ID != "" {
		sum = s.Body[0] + s.Body[len(s.Body)-1] + s.ID[0]
	}
	return sum + byte(len(j.message)+len(j.trace)+len(j.from)+len(j.service)+len(s.Retries)+int(s.History)+int(s.Request))
}

// jobList is a queue of jobs. The zero value is empty.
type jobList struct {
	first, last *job
	length      int
}

func listOf(jobs ...*job) (l jobList) {
	for _, j := range jobs {
		l.push(j)
	}
	return l
}

func (l *jobList) push(j *job) { *l = l.before(jobList{j, j, 1}) }

// before joins two lists, and uses both up.
func (l jobList) before(rest jobList) jobList {
	if l.length == 0 {
		return rest
	} else if rest.length == 0 {
		return l
	}
	l.last.next = rest.first
	return jobList{l.first, rest.last, l.length + rest.length}
}

// pop returns nil if there is none.
func (l *jobList) pop() *job {
	j := l.first
	if l.length <= 1 {
		*l = jobList{}
	} else {
		l.first, l.length, j.next = j.next, l.length-1, nil
	}
	return j
}

// client is nil unless the job is a client's.
func (j *job) client() *client {
	if j.kind != sendJob {
		return nil
	}
	return j.batch.client
}

// mayBeShed is false for a job that is in memory for good reason, and that nobody could bring again as it is:
// a service might not be asked again for its answer, and a timer would lose its place.
func (j *job) mayBeShed() bool { return !j.pulled && j.attempt == nil }

// count adds what a job holds to its actor's mailbox, or with -1 takes it out.
func (j *job) count(sign int64) {
	units := int32(sign) * int32(j.held.Bytes()/costUnit)
	if j.to.admitted.Add(units); j.kind != sendJob {
		j.to.promised.Add(units)
	}
}

// discharge gives back the memory that a job was admitted at.
func (j *job) discharge(memory *admission.Tab) {
	j.count(-1)
	memory.Release(&j.held)
}

// tell gives its answer to a job that is discharged, or was never admitted. It must not be called under a lock.
func (j *job) tell(ack api.Ack, err error) {
	if j.span != nil {
		j.span.End(failureOf(err))
	}
	if j.kind == sendJob {
		j.batch.answer(j.index, ack, err)
	} else {
		j.done(ack, err)
	}
	j.work.Release() // only now has the reply been counted by whoever takes it on
}

// jobOverhead is roughly what a job holds on to besides its body, here and in
// the layers on either side.
const jobOverhead = 2 << 10

// cost is the memory that a job is admitted at.
func (j *job) cost() int {
	bytes := len(j.body) + jobOverhead
	if j.attempt != nil {
		bytes += len(j.attempt.result.Data)
	}
	for _, p := range j.after[min(len(j.after), 1):] { // the overhead allows for one
		bytes += idCost(p.ID)
	}
	return bytes
}

func idCost(id string) int { return len(id) + 48 }

// fingerprint is for a job that has been screened, and so has its message.
func (j *job) fingerprint() journal.Digest {
	if j.digest == (journal.Digest{}) {
		j.digest = journal.Fingerprint(j.message, j.body)
	}
	return j.digest
}

// record is the job as history will show it.
func (j *job) record(now time.Time) *pb.Record { return j.recordIn(new(pb.Record), now) }

func (j *job) recordIn(r *pb.Record, now time.Time) *pb.Record {
	*r = pb.Record{
		TimeMs: now.UnixMilli(), Message: j.message, Body: j.body, Trace: j.trace, Id: j.id, From: j.from,
		Exchange: j.exchange, Service: j.service, Result: j.result,
	}
	if j.exchange == "" {
		r.Timer = j.timer
	}
	if j.send != nil {
		r.SentBy, r.Retries, r.IfState = j.send.Caller.Token, j.send.Retries, &j.send.IfState
	}
	return r
}

var errTooLate = api.Errorf(api.CodeOverloaded, "the actor did not get to the message in time, and has not applied it; retry")
