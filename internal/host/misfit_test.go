package host_test

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/host"
)

// A 400 says "not applied". The host's successor may run a release that has the field, and have applied that very id.
func TestCutOffHostCallsNoBodyInvalid(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Isolate(w.node)
		answered := make(chan error, 1)
		s := &api.Send{Type: "diary", Key: "a", Message: "note", ID: "id", Body: []byte(`{"Newer":1}`)}
		w.host.Load().Send(s, 1, time.Now().Add(time.Second), func(_ api.Ack, err error) { answered <- err })
		if err := <-answered; !errors.Is(err, host.ErrNotHost) {
			t.Errorf("got %v", err)
		}
	})
}
