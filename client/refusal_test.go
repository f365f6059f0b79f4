package client_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// The pause is a second for each send that was refused per send served, and an idle node counts as serving a thousand.
func TestRefusedSendsPauseAsLongAsTheNodeAsks(t *testing.T) {
	for _, c := range []struct {
		refused     int
		least, most time.Duration
	}{
		{1, 10 * time.Millisecond, 50 * time.Millisecond},
		{400, 300 * time.Millisecond, 1500 * time.Millisecond},
	} {
		inWorld(t, client.Config{}, func(w *world) {
			w.warm()
			refused := map[string]bool{}
			w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
				if s.ID != "a" || refused[s.Key] {
					return nil
				}
				refused[s.Key] = true
				return scripted(api.CodeOverloaded)
			}})
			var last *sent
			for i := range c.refused {
				last = w.send(w.Context(), keyOn(0, i+1000), "a", client.InOrder)
			}
			w.send(w.Context(), keyOn(0, 1), "b", client.InOrder).want(nil).within(c.least)
			time.Sleep(prompt)
			w.sendToAll("c") // the pause is only for those that were refused
			if took := last.want(nil).took; took < c.least || took > c.most {
				w.Errorf("the last of %d came back after %v", c.refused, took)
			}
		})
	}
}

func TestBatchesGoAsJSONWhereFramesAreTurnedDown(t *testing.T) {
	for answer, status := range map[string]int{`{"status": 400, "code": "invalid"}`: 400, "<html>": 415} {
		inWorld(t, client.Config{}, func(w *world) {
			w.warm()
			frames := 0
			w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
				if r.Header.Get("Content-Type") != api.ChainsType {
					return false
				}
				frames++
				http.Error(rw, answer, status)
				return true
			}})
			for i := range 20 {
				w.send(w.Context(), "box", strconv.Itoa(i), client.InOrder).want(nil).within(time.Second)
			}
			if frames == 0 || frames > len(w.URLs) {
				w.Errorf("%d frames were sent to %d nodes", frames, len(w.URLs))
			}
		})
	}
}
