package host

import (
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// screenRetry is the last check of a send that retries a refused event. See [journal.Event].
func screenRetry(a *activation, j *job) (owed bool, err error) {
	event, err := journal.EventOf(a.journal, j.send.Retries)
	if err != nil {
		return false, err
	} else if event.Applied == nil {
		takeCause(a, j, j.send.Retries, event.First)
		return true, nil
	} else if err := a.reserve(j, len(event.Applied.Reply)); err != nil {
		return false, err
	}
	// Its own id gets a receipt as well: later sends may name it, and its sender may repeat it without the first.
	standIn := event.StandIn(j.fingerprint(), j.send.Request)
	draft, err := a.journal.PrepareAside(event.Repeat(j.id, standIn))
	if err != nil {
		return false, err
	}
	sh := a.shard
	sh.metrics.duplicates.Inc()
	ack, _ := journal.Answer(event.Applied) // which is no refusal
	ack.Duplicate = true
	a.lane.save(draft, pendingWrite{job: j, receipt: standIn, saved: func() { sh.answer(j, ack, nil) }})
	return false, nil
}

// takeCause gives a job the cause and the root that its event has as a plain send. If its turn is lost, and the event is
// applied in any other way, then its mail is known again, and its calls have the same keys. first may be nil.
func takeCause(a *activation, j *job, firstID string, first *pb.Receipt) {
	sum := j.fingerprint()
	if first.GetFingerprintRest() != 0 { // a retry may have another body, as when its id is in there
		sum = journal.Digest{first.Fingerprint, first.FingerprintRest}
	}
	root := a.firstCause(firstID)
	j.cause = root.Then(sum[0]).Then(sum[1])
	j.scope = &pb.Scope{Id: j.cause.Kin(), Root: root}
}
