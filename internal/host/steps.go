package host

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// sendSteps says where sends spend their time in a host. Each step ends where the next begins, and host is their sum.
type sendSteps struct {
	lane, turn, proposal, replication, apply, answer, host prometheus.Histogram
}

func newSendSteps(registry prometheus.Registerer) sendSteps {
	step := func(name string) prometheus.Histogram { return admission.NewStep(registry, name) }
	return sendSteps{
		step("lane"), step("turn"), step("proposal"), step("replication"), step("apply"), step("answer"), step("host"),
	}
}

// observe is for a send that has just been answered, and whose turn was saved at these times.
func (s sendSteps) observe(j *job, saved *journal.Times) {
	now := time.Now()
	s.lane.Observe(max(j.began.Sub(j.batch.arrived), 0).Seconds())
	s.turn.Observe(saved.Appended.Sub(j.began).Seconds())
	s.proposal.Observe(saved.Proposed.Sub(saved.Appended).Seconds())
	s.replication.Observe(saved.Committed.Sub(saved.Proposed).Seconds())
	s.apply.Observe(saved.Applied.Sub(saved.Committed).Seconds())
	s.answer.Observe(now.Sub(saved.Applied).Seconds())
	s.host.Observe(now.Sub(j.batch.arrived).Seconds())
}
