package worker

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Direct is a [Runner] whose one worker is a test's own process. It does one thing at a time, and sets no
// time limit, since somebody may be at a breakpoint.
type Direct struct{ *Conn }

// Run implements [Runner].
func (d Direct) Run(r Request) ([][]byte, error) {
	answers, err := d.takeSteps([][]byte{r.Lines}, func(step int, query []byte) []byte {
		if step != 1 || r.Read == nil {
			return nil
		}
		return r.Read(query)
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %v", app.ErrNoWorker, err)
	}
	return answers[:min(len(answers), len(r.Actors))], nil
}

// Apart implements [Runner].
func (Direct) Apart(ident.Actor) bool { return false }

// Call implements [Runner].
func (d Direct) Call(_ context.Context, request []byte) ([]byte, error) {
	if err := d.Send(KindCall, numberBytes(1), request); err != nil {
		return nil, err
	}
	kind, content, err := d.Receive()
	_, answer, numbered := cutNumber(content)
	if err == nil && (kind != KindCall || !numbered) {
		err = errGarbled
	}
	return answer, err
}
