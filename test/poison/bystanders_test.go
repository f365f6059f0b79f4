package poison_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// However many runs of one kind of message have hung on an actor, sound messages of that kind must
// still get their turns, from clients and from other actors.

type purse struct{ Cents int }

// credit hangs on a negative amount.
type credit struct{ Cents int }

var creditHangsUntil chan struct{}

func (m credit) Apply(t *actor.Turn[purse]) error {
	if m.Cents < 0 {
		<-creditHangsUntil
	}
	t.State.Cents += m.Cents
	return nil
}

type transfer struct{ To actor.Key[purse] }

func (m transfer) Apply(t *actor.Turn[purse]) error {
	actor.Send(t, m.To, credit{900})
	return nil
}

func TestBugHungBarsSoundMessages(t *testing.T) {
	purses := actor.Define("purse", actor.On[credit]("credit"), actor.On[transfer]("transfer"))
	memcluster.Run(t, []actor.Definition{purses}, func(t *testing.T, c *memcluster.Cluster) {
		creditHangsUntil = make(chan struct{})
		defer close(creditHangsUntil)
		c.Mortal = true // for its workers
		c.Found(3, `"shards": 1`)
		send := func(path, id, body string) (status int, answer string) {
			request, _ := http.NewRequest(http.MethodPost, c.Nodes[0].URL+"/v1/actors/purse/"+path, strings.NewReader(body))
			request.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return response.StatusCode, string(text)
		}
		for i, id := range strings.Fields("a b c d") {
			if status, answer := send("acme/credit", id, fmt.Sprintf(`{"Cents": %d}`, -1-i)); status != 500 {
				t.Fatalf("a handler that hangs gave %d %s", status, answer)
			}
		}

		time.Sleep(20 * time.Minute)
		if status, answer := send("other/credit", "e", `{"Cents": 900}`); status != 200 {
			t.Fatalf("the worker does not work: %d %s", status, answer)
		}
		if status, answer := send("acme/credit", "e", `{"Cents": 900}`); status != 200 {
			t.Errorf("20 minutes later, a sound message got %d %s", status, answer)
		}
		send("other/transfer", "f", `{"To": "acme"}`)
		time.Sleep(20 * time.Minute)
		if _, parked := c.Nodes[0].Get("/v1/parked"); strings.Contains(parked, "purse/acme") {
			t.Errorf("another actor's sound mail is parked: %s", parked)
		}
	})
}

// Each crash takes a second, as it does in a program that is slow to start. The parked timers are retried after five minutes.
func TestBugParkedCrashesDelaySoundMessages(t *testing.T) {
	const parked = 40
	play(t, 1, func(t *testing.T, w world) {
		for i := range parked {
			w.want(200, "")(w.send(fmt.Sprint(i), "1", Later{"timer", "die slowly", 5 * time.Second}))
		}
		if w.Supervise(4 * time.Minute); len(w.parked()) != parked {
			t.Fatalf("%d are parked", len(w.parked()))
		}
		var sends sync.WaitGroup
		for i := range 120 {
			for key, m := range map[string]any{fmt.Sprint(i % parked): Do{}, fmt.Sprint("sound", i): Later{By: "timer"}} {
				sends.Go(func() {
					began := time.Now()
					w.want(200, "")(w.send(key, fmt.Sprint("id", i), m))
					for w.box(key).Done == 0 {
						time.Sleep(500 * time.Millisecond)
					}
					if took := time.Since(began); took > 5*time.Second {
						t.Errorf("a sound message for %s took %v", key, took)
					}
				})
			}
			time.Sleep(time.Second)
		}
		sends.Wait()
		for _, p := range w.parked() {
			if p.Tries < 2 {
				t.Errorf("%s was not retried", p.Actor)
			}
		}
	})
}
