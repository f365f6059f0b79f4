package misuse_test

import (
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// keysInSlice returns n keys of alarms, which anyone can work out.
func keysInSlice(slice ident.Slice, n int) (keys []string) {
	for i := 0; len(keys) < n; i++ {
		if a := (ident.Actor{Type: "alarm", Key: strconv.Itoa(i)}); a.Slice() == slice {
			keys = append(keys, a.Key)
		}
	}
	return keys
}

// A client starts a periodic timer in 1970 for each of many actors. Every firing then
// sets one that is due already, and that sorts before all honest timers.
func TestTimersThatNeverCatchUpHoldUpNoOthers(t *testing.T) {
	keys := keysInSlice(7, 801)
	neighbour, runaways := keys[0], keys[1:]
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		start := time.Now().Add(10 * time.Second)
		for _, key := range runaways {
			setAlarm(t, c, key, set{Names: []string{"first"}, DueUnix: start.Unix(), Ring: ring{Takes: 90 * time.Millisecond, Next: time.Unix(1, 0)}})
		}
		due := start.Add(2 * time.Second)
		bystanders := []string{neighbour, "elsewhere"}
		for _, key := range bystanders {
			setAlarm(t, c, key, set{Names: []string{"once"}, DueUnix: due.Unix()})
		}
		time.Sleep(time.Until(due))
		for _, key := range bystanders {
			for rung(t, c, key) == 0 {
				if time.Sleep(100 * time.Millisecond); time.Since(due) > 15*time.Second {
					t.Errorf("the timer of %s has not fired 15 s after it was due", key)
					break
				}
			}
		}
		t.Logf("waited %v", time.Since(due))
		if rung(t, c, runaways[0]) < 2 {
			t.Error("a timer that was set in the past has not fired")
		}
	})
}

// time.Unix(math.MaxInt64, 0) is a common way to say "never", and overflows within time.Time.
func TestTimerAtTheEndOfTimeDoesNotFire(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		for _, due := range []int64{math.MaxInt64, math.MaxInt64 - 1e9, math.MaxInt64 / 2, math.MaxInt64 / 1000} {
			key := fmt.Sprint(due)
			setAlarm(t, c, key, set{Names: []string{"never"}, DueUnix: due})
			if time.Sleep(2 * time.Second); rung(t, c, key) != 0 {
				t.Errorf("a timer due %d s after 1970 has fired", due)
			}
		}
	})
}

// Each try takes the whole time-out, so minutes pass before a message gets its next.
func TestManyMessagesThatOverrunAreParked(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		const n = 50
		for i := range n {
			setAlarm(t, c, "a", set{Names: []string{fmt.Sprint(i)}, DueUnix: time.Now().Unix() + 5, Ring: ring{Takes: 3*time.Second + time.Duration(i)}})
		}
		for start := time.Now(); parked(c) < n; time.Sleep(10 * time.Second) {
			if time.Since(start) > 20*time.Minute {
				t.Fatalf("after %v, %d of %d are parked", time.Since(start), parked(c), n)
			}
		}
	})
}
