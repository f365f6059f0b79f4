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
	err := d.Send(KindSteps, r.Lines)
	for err == nil {
		var kind Kind
		var content []byte
		kind, content, err = d.Receive()
		_, query, numbered := cutNumber(content)
		switch answers, _ := cutLines(content, len(r.Actors)); {
		case err != nil:
		case kind == KindSteps && len(answers) > 0:
			return answers, nil
		case kind == KindRead && numbered && r.Read != nil:
			err = d.Send(KindRead, r.Read(query))
		default:
			err = errGarbled
		}
	}
	return nil, fmt.Errorf("%w: %v", app.ErrNoWorker, err)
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
