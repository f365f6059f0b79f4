package misuse_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
