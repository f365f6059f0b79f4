package host_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestALateNotYetIsToldOnlyWhileItHolds(t *testing.T) {
	const (
		handler     = 1500 * time.Millisecond
		short, long = time.Second, 10 * time.Second
	)
	// attempt sends a slow fee that awaits a booking, and says whether the answer came in time.
	attempt := func(w *world, timeout time.Duration) (_ answer, heard bool) {
		body, err := json.Marshal(note{Line: "fee", Hang: handler, Awaits: "booking"})
		w.Must(err)
		w.requests++
		deadline, answered := time.Now().Add(timeout), make(chan answer, 1)
		s := &api.Send{Type: "diary", Key: "a", Message: "note", ID: "fee", Body: body}
		w.host.Load().Send(s, w.requests, deadline, func(ack api.Ack, err error) { answered <- answer{ack, err} })
		got := <-answered
		heard = time.Now().Before(deadline)
		time.Sleep(time.Second) // by when the handler has ended
		return got, heard
	}
	for name, c := range map[string]struct {
		between []string      // a message after each attempt that is not heard, or ""
		timeout time.Duration // of the last attempt
		applied bool
	}{
		"a quiet actor":                {[]string{""}, short, false},
		"a busy actor":                 {[]string{"x", "y", "z"}, short, false},
		"booked since":                 {[]string{"booking"}, short, true},
		"booked after another message": {[]string{"x", "booking"}, short, true},
		"booked, with time to spare":   {[]string{"x", "y", "booking"}, long, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				for _, line := range c.between {
					attempt(w, short)
					if line != "" {
						w.Must(w.send("a", note{Line: line}).err)
					}
				}
				got, heard := attempt(w, c.timeout)
				if c.applied {
					w.wantLines("a", append(c.between, "fee")...)
				} else if w.wantCode(got, api.CodeNotYet); !heard {
					t.Error("the answer came too late again")
				}
			})
		})
	}
}
