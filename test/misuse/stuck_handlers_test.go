package misuse_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type till struct {
	Jammed  bool
	Settled int
}

type jam struct{ Jammed bool }

func (m jam) Apply(t *actor.Turn[till]) error {
	t.State.Jammed = m.Jammed
	return nil
}

// cashUp never returns if the till is jammed.
type cashUp struct{}

func (cashUp) Apply(t *actor.Turn[till]) error {
	if t.State.Jammed {
		time.Sleep(tillHangs)
	}
	t.State.Settled++
	return nil
}

// tillHangs stands for "for ever". The test must outlast it, since it may leave no goroutine behind.
const tillHangs = 3 * time.Minute

// A run that never returns must not bar a later message to that actor with the same name and body.
func TestBugOneHangBarsMessage(t *testing.T) {
	types := []actor.Definition{actor.Define("till", actor.On[jam]("jam"), actor.On[cashUp]("cash_up"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Mortal = true // which gives the nodes workers
		c.Found(3, `"shards": 1`)
		defer time.Sleep(tillHangs)
		sent := 0
		send := func(key, message, body string, want int) {
			t.Helper()
			sent++
			status, answer := post(c, "/v1/actors/till/"+key+"/"+message, body, "Idempotency-Key", fmt.Sprint(sent))
			if status != want {
				t.Errorf("%s %s to till/%s, under a new id, got %d, want %d: %s", message, body, key, status, want, strings.TrimSpace(answer))
			}
		}

		send("mended", "jam", `{"Jammed":true}`, http.StatusOK)
		send("mended", "cash_up", `{}`, http.StatusInternalServerError)
		send("mended", "jam", `{"Jammed":false}`, http.StatusOK)
		time.Sleep(2 * time.Minute)
		send("other", "cash_up", `{}`, http.StatusOK)
		send("mended", "cash_up", `{}`, http.StatusOK)
	})
}

// A parked message is to hold up nothing but its sender's later ones. So its retries, at each
// new host and every 5 minutes, must not go into the actor's mailbox together, ahead of all sound work.
// One that was parked for overrunning takes 2 s, so 20 of them would stop the actor for 40 s.
func TestBugParkedRetriesStopActor(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		const n = 20
		for i := range n {
			setAlarm(t, c, "a", set{Names: []string{fmt.Sprint(i)}, DueUnix: time.Now().Unix() + 5, Ring: ring{Takes: 3*time.Second + time.Duration(i)}})
		}
		for start := time.Now(); parked(c) < n; time.Sleep(10 * time.Second) {
			if time.Since(start) > 20*time.Minute {
				t.Fatal("the messages were never parked")
			}
		}
		sent := 0
		soundSend := func() time.Duration {
			sent++
			start := time.Now()
			for time.Since(start) < 10*time.Minute {
				if status, _ := post(c, "/v1/actors/alarm/a/set", "{}", "Idempotency-Key", fmt.Sprint("sound", sent)); status == http.StatusOK {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
			return time.Since(start)
		}
		soundSend()

		// No node fails, and all that is faulty is parked.
		var longest time.Duration
		for start := time.Now(); time.Since(start) < 6*time.Minute; time.Sleep(time.Second) {
			longest = max(longest, soundSend())
		}
		if longest > 15*time.Second {
			t.Errorf("with %d messages parked and no fault, a sound message to their actor waited %v", n, longest)
		}
	})
}
