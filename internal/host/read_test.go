package host_test

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/host"
)

func TestViewThatDoesNotReturnFailsOnlyItsOwnRead(t *testing.T) {
	for name, c := range map[string]struct {
		view func()
		want api.Code
	}{
		"hangs":  {func() { time.Sleep(10 * time.Second) }, api.CodeUnavailable},
		"panics": {func() { panic("as asked") }, api.CodeHandlerFailed},
		"exits":  {runtime.Goexit, api.CodeHandlerFailed},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.nextView.Store(&c.view)
				failed, start := make(chan error), time.Now()
				go func() {
					_, err := w.read("bad")
					failed <- err
				}()
				time.Sleep(100 * time.Millisecond)
				if w.wantLines("good"); time.Since(start) > time.Second {
					t.Error("another read waited for it")
				}
				if err := <-failed; !api.HasCode(err, c.want) || time.Since(start) > 3*time.Second {
					t.Errorf("got %v after %v", err, time.Since(start))
				}
				time.Sleep(10 * time.Second)
				w.wantLines("bad")
			})
		})
	}
}

func TestReadOfAHostThatIsCutOffIsPassedOn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Isolate(w.node)
		if state, err := w.read("a"); !errors.Is(err, host.ErrNotHost) {
			t.Errorf("got %v, %v", state, err)
		}
	})
}
