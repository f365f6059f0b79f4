package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// Workflows are a second stream of jobs, with a random source and a limit of
// their own, so that a seed's other jobs are the same with them as without.
const (
	workflowShare   = 6 // other jobs for each of these
	maxWorkflowJobs = 128
	jobsPerBooking  = 8 // a booking takes no more once it is confirmed
)

func (w *Workload) runWorkflows(ctx context.Context) {
	seeds := rand.New(rand.NewPCG(w.Seed, 1))
	inFlight := make(chan struct{}, maxWorkflowJobs)
	for n := 0; sleep(ctx, workflowShare*time.Second/time.Duration(w.Rate)); n++ {
		j := &job{Workload: w, number: n, rand: rand.New(rand.NewPCG(seeds.Uint64(), 0))}
		if len(inFlight) == cap(inFlight) {
			continue
		}
		inFlight <- struct{}{}
		w.bookings = n/jobsPerBooking + 1
		w.jobs.Go(func() {
			defer func() { <-inFlight }()
			if j.rand.IntN(2) == 0 {
				j.settle()
			} else {
				j.book()
			}
		})
	}
}

// settle sends a settle twice at once, and another beside it.
func (j *job) settle() {
	one := checker.Send{Exchange: checker.Exchange{Actor: j.actor("account", j.rand.IntN(j.Accounts))}, ID: j.id(), Message: checker.Settle}
	other := one
	other.ID = j.id()
	j.race(one, one, other)
}

// book has a booking ask an account. Half of the time-outs are about as long as
// an answer takes, so that the two race; the rest are met only under a fault.
func (j *job) book() {
	body := checker.Body{Account: j.key(j.rand.IntN(j.Accounts)), FreightCents: 1 + j.rand.Int64N(3*checker.CreditLimit), QuoteMs: 1 + j.rand.Int64N(20)}
	if j.rand.IntN(2) == 0 {
		body.QuoteMs = 1 + j.rand.Int64N(longestTimer.Milliseconds())
	}
	j.deliver(j.rand, checker.Send{
		Exchange: checker.Exchange{Actor: j.actor("booking", j.number/jobsPerBooking)}, ID: j.id(), Message: checker.Book, Body: body,
	})
}

// unfinished counts the accounts that wait for the provider, the bookings that wait
// for a sequel, and the questions still on their way.
func unfinished(finals []checker.Final) (n int) {
	questions := 0
	for _, f := range finals {
		if f.State.SettlingCents != 0 || f.State.Stage == checker.Requested {
			n++
		}
		for _, t := range f.Turns {
			if t.Message == checker.Book && t.Outcome == api.Applied {
				questions++
			} else if t.Message == checker.CreditCheck {
				questions--
			}
		}
	}
	return n + max(questions, 0)
}
