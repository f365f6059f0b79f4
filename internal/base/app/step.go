package app

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Remote runs the handlers of some types in workers. A trip to one costs more than a turn, so it takes many at once.
type Remote interface {
	// Work works out the first step, and as many of the others as suits it. It saves nothing.
	Work([]*Step)
	// Foresees reports whether a step is worth working out before its turn has come.
	Foresees(a ident.Actor, message string) bool
	// Apart reports whether an actor has lately held up or ended a worker, so that nobody should wait for it.
	Apart(ident.Actor) bool
}

// Step is a turn that a worker is asked to work out.
type Step struct {
	Message string
	In      Input
	// Chained says that it starts from what the step before it leaves. [Remote.Work] then fills in In.State.
	Chained bool
	// Redate, unless nil, is for the first step of a trip, each time that a worker is about to get that. It reports
	// whether it has given the trip's steps a later time, and never waits.
	Redate func() bool

	// Finish completes the turn from what the worker has answered. It is set before Done.
	Finish func(Input) (Output, error)
	Done   atomic.Bool
}

// Serves reports whether the step has been worked out from all that a worker would be given for a turn, but its time.
func (s *Step) Serves(message string, in *Input) bool {
	return s.Done.Load() && s.Message == message && s.In.Actor == in.Actor && s.In.Position == in.Position &&
		s.In.Stored == in.Stored && bytes.Equal(s.In.Body, in.Body) &&
		s.In.State.Version == in.State.Version && bytes.Equal(s.In.State.Data, in.State.Data) &&
		s.In.Result.Ending == in.Result.Ending && bytes.Equal(s.In.Result.Data, in.Result.Data) &&
		s.In.Beat == in.Beat && s.In.AfterLoss == in.AfterLoss
}

// Raised is a failure of code in a worker.
type Raised struct {
	// Text may quote a message, and is for its sender. ForLog and Stack quote none, and no client gets them.
	Text, ForLog, Stack string
	// Overran says that it did not end in time.
	Overran bool
}

func (r *Raised) Error() string { return r.Text }

// ErrNoWorker marks a step that was not run. It says nothing against the message.
var ErrNoWorker = errors.New("no worker could take it")
