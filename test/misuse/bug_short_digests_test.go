package misuse_test

import (
	"crypto/sha256"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Each pair in this file took four cores less than two minutes to find.
func mustShare64Bits(t *testing.T, a, b string) {
	t.Helper()
	if x, y := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b)); [8]byte(x[:]) != [8]byte(y[:]) {
		t.Fatalf("%q and %q do not collide", a, b)
	}
}

// Another body under the same id gets 409, even if its sender has made the two hashes begin alike.
func TestBugShortDigestsOfBodies(t *testing.T) {
	const first, second = `{"Line":"aphoghcgjcgbengp"}`, `{"Line":"dknbljnbclhpcpga"}`
	mustShare64Bits(t, "\x04line"+first, "\x04line"+second)
	memcluster.Run(t, []actor.Definition{actor.Define("quiet", actor.On[quietLine]("line"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		for i, body := range []string{first, second, first} {
			want := []int{http.StatusOK, http.StatusConflict, http.StatusOK}[i]
			if status, answer := post(c, "/v1/actors/quiet/x/line", body, "Idempotency-Key", "one"); status != want {
				t.Errorf("%s got %d %s, want %d", body, status, answer, want)
			}
		}
	})
}

// Likewise, two such timers are both parked, and both fire.
func TestBugShortDigestsOfParkedMessages(t *testing.T) {
	names := []string{"jljmghaabjlofjon", "lmoaindmclcbmdcj"}
	const position = "\x00\x00\x00\x00\x00\x00\x00\x01"
	mustShare64Bits(t, "\x00\x10"+names[0]+position, "\x00\x10"+names[1]+position)
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		setAlarm(t, c, "a", set{Names: names, Ring: ring{PanicUntil: time.Now().Add(time.Minute)}})
		time.Sleep(time.Minute)
		if n := parked(c); n != 2 {
			t.Errorf("%d of the two timers are listed as parked", n)
		}
		time.Sleep(6 * time.Minute) // for their retry
		if n := rung(t, c, "a"); n != 2 {
			t.Errorf("%d of the two timers fired once their handler was mended", n)
		}
	})
}
