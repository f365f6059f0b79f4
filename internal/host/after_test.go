package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestAPredecessorThatMayHaveBeenRefusedIsHardlyWaitedFor(t *testing.T) {
	const never, ms = time.Hour, time.Millisecond
	for name, story := range map[string]struct {
		byGateway bool
		token     string        // whose send the host refuses
		refusedAt time.Duration // and when
		waits     time.Duration
	}{
		"refused by the gateway":        {byGateway: true, refusedAt: never, waits: 250 * ms},
		"refused here":                  {waits: 250 * ms},
		"refused after a wait in queue": {refusedAt: 499 * ms, waits: time.Second},
		"not refused":                   {refusedAt: never, waits: time.Minute},
		"another caller was":            {token: "other", waits: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				h, answered, start := w.host.Load(), make(chan answer, 1), time.Now()
				defer time.AfterFunc(story.refusedAt, func() { h.NoteRefusal(story.token) }).Stop()
				s := &api.Send{Type: "diary", Key: "a", Message: "note", ID: "2", After: "1", Body: []byte("{}"), AfterRefusal: story.byGateway}
				h.Send(s, 1, start.Add(time.Minute), func(ack api.Ack, err error) { answered <- answer{ack, err} })
				if w.wantCode(<-answered, api.CodePredecessorMissing); time.Since(start) != story.waits {
					t.Errorf("it waited %v", time.Since(start))
				}
			})
		})
	}
}
