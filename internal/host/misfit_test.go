package host_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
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

// Each "{}," in a body makes room for a whole struct, even if the body then turns out not to fit.
func TestABodyIsChargedForWhatItDecodesTo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const forms = 20_000
		answered := w.begin("a", "blanks", "", note{Forms: make([]form, forms), Hang: 300 * time.Millisecond})
		time.Sleep(200 * time.Millisecond)
		if used, decoded := w.node.Metric("keelhaul_host_working_bytes"), forms*reflect.TypeFor[form]().Size(); used < float64(decoded) {
			t.Errorf("the turn has claimed %v bytes, and its message takes %d", used, decoded)
		}
		w.Must((<-answered).err)
		time.Sleep(time.Second)
		if left := w.node.Metric("keelhaul_host_working_bytes"); left != 0 {
			t.Errorf("%v bytes were not given back", left)
		}
	})
}
