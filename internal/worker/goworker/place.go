package goworker

import (
	"context"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// briefWait at a gate is not worth a trip to the node.
const briefWait = 50 * time.Millisecond

// place is a call's place at its code's gate. The call has it while it computes, and not while it waits for rows.
// Its time limit stands still while it is in line, and a turn that has not begun is dated again.
//
// A nil place is for a call that needs none.
type place struct {
	gate    *admission.Gate
	timeout time.Duration
	ask     func(scan) (page, error)
	overdue *time.Timer   // nil unless it is inside
	untold  time.Duration // of its time in line
}

// enter waits for the place. in is nil if the call has begun already.
func (p *place) enter(in *app.Input) error {
	if p == nil {
		return nil
	}
	if !p.gate.TryEnter() {
		if err := p.await(in); err != nil {
			return err
		}
	}
	// Only its whole time tells an endless loop from a sound call. So each loop makes room for two more,
	// or the last of a burst would be found after many minutes.
	p.overdue = time.AfterFunc(p.timeout, func() { p.gate.Widen(2) })
	return nil
}

func (p *place) await(in *app.Input) error {
	told := time.Now().Add(-p.untold)
	beganToWait := time.Now()
	defer func() { p.untold = time.Since(told) }()
	tell := func(redate bool) (page, error) {
		now := time.Now()
		s := scan{InLine: max(now.Sub(told), 1), Redate: redate}
		told = now
		return p.ask(s)
	}
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	entered, silent := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(silent)
		for err := error(nil); err == nil; {
			select {
			case <-time.After(p.timeout / (2 * looks)):
				_, err = tell(false)
			case <-entered:
				return
			}
		}
		giveUp()
	}()
	var err error
	if p.gate.Enter(ctx, func() {
		close(entered)
		if <-silent; time.Since(told) < briefWait && time.Since(beganToWait) < briefWait {
			return
		}
		var got page
		if got, err = tell(in != nil); err == nil && in != nil {
			in.Now, in.Beat = got.Now, got.Beat
		}
	}) != nil {
		return io.ErrClosedPipe
	}
	if err != nil {
		p.gate.Leave()
	}
	return err
}

// leave does nothing unless the call is inside.
func (p *place) leave() {
	if p == nil || p.overdue == nil {
		return
	}
	if p.overdue.Stop() {
		p.gate.Leave()
	} else {
		p.gate.Widen(-1)
	}
	p.overdue = nil
}
