package misuse_test

import (
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Each pair in this file took two seconds to find: XXH64, like any hash that is made
// only to be fast, can be run backwards.
func mustCollide(t *testing.T, a, b string) {
	t.Helper()
	if xxhash.Sum64String(a) != xxhash.Sum64String(b) {
		t.Fatalf("%q and %q do not collide", a, b)
	}
}

func TestForgedBodyIsNotTakenForARepeat(t *testing.T) {
	const honest, forged = `{"cents":500000,"note":"invoice 2027-001"}`, `{"cents":1,"note":"4mwg18hk4e52hVNdE6ABX"}`
	mustCollide(t, "payment\x00"+honest, "payment\x00"+forged)
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		pay := func(body string) (client.Ack, error) {
			return c.Client.Send(t.Context(), client.Message{Type: "shipment", Key: "box", Name: "payment", ID: "2027-001", Body: []byte(body)})
		}
		_, err := pay(forged)
		c.Must(err)
		if ack, err := pay(honest); !api.HasCode(err, api.CodeIDReused) {
			t.Errorf("a payment that was never applied got %+v, %v", ack, err)
		}
	})
}

func TestParkedTimerCannotReplaceAnother(t *testing.T) {
	names := []string{"renew-the-subscription", "KhWC0zBgxnkHK6eNZp5qTs"}
	mustCollide(t, "\x00\x16"+names[0]+"\x01", "\x00\x16"+names[1]+"\x01") // no sender, the name, and position 1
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
