package gateway_test

import (
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// slowLink takes so many bytes a second, until its deadline.
type slowLink struct {
	*httptest.ResponseRecorder
	speed    int
	deadline time.Time
}

func (l *slowLink) SetWriteDeadline(t time.Time) error {
	l.deadline = t
	return nil
}

func (l *slowLink) Write(p []byte) (int, error) {
	takes := time.Duration(len(p)) * time.Second / time.Duration(l.speed)
	if left := time.Until(l.deadline); takes > left {
		time.Sleep(left)
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(takes)
	return l.ResponseRecorder.Write(p)
}

// showing gives every reader one state.
type showing struct {
	gateway.Actors
	state string
}

func (s showing) Read(_ ident.Actor, _ api.Caller, _ *api.Writers, _ time.Time, done func(api.ReadResult)) {
	done(api.ReadResult{State: api.State{Position: 1, State: []byte(s.state)}})
}

func TestBugLargeAnswerNeverCrossesASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, state := config(t, new(fake)), `"`+strings.Repeat("x", 8<<20)+`"`
		c.Actors = showing{c.Actors, state}
		read := func(speed int) (whole bool, took time.Duration) {
			link, began := &slowLink{ResponseRecorder: httptest.NewRecorder(), speed: speed}, time.Now()
			gateway.New(c).ServeHTTP(link, httptest.NewRequest("GET", "/v1/actors/shipment/box", nil))
			return link.Body.Len() > len(state), time.Since(began)
		}
		if whole, took := read(80_000); !whole {
			t.Errorf("a reader who never paused was cut off after %v", took)
		}
		c.Env = config(t, new(fake)).Env // with metrics of its own
		if whole, took := read(1000); whole || took > 31*time.Second {
			t.Errorf("one who barely reads was kept for %v", took)
		}
	})
}
