package misuse_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type quietLog struct{ Lines []string }

type quietLine struct{ Line string }

func (m quietLine) Apply(t *actor.Turn[quietLog]) error {
	t.State.Lines = append(t.State.Lines, m.Line)
	return nil
}

// A sender always names its last message in Keelhaul-After, and is quiet for longer than the
// retention. Its next message must be applied. If it were told to send the last one
// again, which got 200, that would be applied twice.
func TestBugAfterExpiredID(t *testing.T) {
	types := []actor.Definition{actor.Define("quiet", actor.On[quietLine]("line"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"retention_ms": 70000`)
		send := func(id string, header ...string) (int, string) {
			return post(c, "/v1/actors/quiet/x/line", fmt.Sprintf(`{"Line":%q}`, id), append(header, "Idempotency-Key", id)...)
		}
		if status, body := send("A"); status != http.StatusOK {
			t.Fatal(body)
		}
		time.Sleep(3 * time.Minute)

		status, body := send("B", "Keelhaul-After", "A")
		if status == http.StatusOK {
			return
		}
		send("A")
		send("B", "Keelhaul-After", "A")
		var read struct{ State quietLog }
		getJSON(t, c, "/v1/actors/quiet/x", &read)
		t.Errorf("A had got 200, yet B got %d %s; after doing as told the actor has %q", status, strings.TrimSpace(body), read.State.Lines)
	})
}

type chainLog struct{ Lines []string }

type chainLine struct{ Line string }

func (m chainLine) Apply(t *actor.Turn[chainLog]) error {
	t.State.Lines = append(t.State.Lines, m.Line)
	return nil
}

// One sender sends Z, A, B, each with Keelhaul-After naming the one before. A repeats an id that
// has been applied, as happens whenever a source delivers an event twice. Z is a second late, as
// after a 429 or a lost connection. B finds A's old receipt, and must wait for Z all the same.
func TestBugAfterRepeatedID(t *testing.T) {
	types := []actor.Definition{actor.Define("chain", actor.On[chainLine]("line"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		send := func(id, after string) {
			header := []string{"Idempotency-Key", id}
			if after != "" {
				header = append(header, "Keelhaul-After", after)
			}
			if status, body := post(c, "/v1/actors/chain/x/line", fmt.Sprintf(`{"Line":%q}`, id), header...); status != http.StatusOK {
				t.Errorf("%s got %d: %s", id, status, body)
			}
		}
		send("A", "")

		var chain sync.WaitGroup
		chain.Go(func() { time.Sleep(time.Second); send("Z", "") })
		chain.Go(func() { send("A", "Z") })
		chain.Go(func() { time.Sleep(100 * time.Millisecond); send("B", "A") })
		chain.Wait()

		var read struct{ State chainLog }
		getJSON(t, c, "/v1/actors/chain/x", &read)
		if got, want := read.State.Lines, []string{"A", "Z", "B"}; !slices.Equal(got, want) {
			t.Errorf("the chain Z, A (a repeat), B was applied as %q, want %q", got, want)
		}
	})
}

// A chain that comes back to one of its ids keeps its order in a batch. P and Q are repeats, and Z is late.
func TestBugBatchWithAnIDTwice(t *testing.T) {
	inChains(t, func(c chained) {
		try := func(want []string, entries ...map[string]any) {
			c.send(200, "P")
			c.send(200, "Q")
			staggered(func() { c.mustBatch(entries...) }, func() { c.send(200, "Z") })
			c.want(append([]string{"P", "Q", "Z"}, want...)...)
		}
		c.key = "second copy"
		try([]string{"A"}, c.entry("P", "Z"), c.entry("A", "P"), c.entry("Q", "A"), c.entry("A", "Q"))
		c.key = "circle"
		try([]string{"A", "B"}, c.entry("A", "Z", "P"), c.entry("Q", "A"), c.entry("B", "Q"), c.entry("P", "B"))
	})
}

// HTTP strips the ends of a header and a batch does not, so an id that a header cannot carry
// unchanged must be refused. Otherwise one copy of a message is applied by each route.
func TestBugPaddedIDAppliesTwice(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("quiet", actor.On[quietLine]("line"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		inBatch := func(id, after string) string {
			batch, err := json.Marshal(api.Batch{Sends: []api.Send{{Type: "quiet", Key: "x", Message: "line", ID: id, After: after, Body: []byte(`{"Line":"fee"}`)}}})
			c.Must(err)
			_, answer := post(c, "/v1/batch", string(batch))
			return answer
		}
		for _, id := range []string{"INV-812   ", " INV-812", "INV-812\t", "\tINV-812", "INV-812\r\n", "INV\n812", "INV-812\x00", "INV\x7f", " "} {
			for _, answer := range []string{inBatch(id, ""), inBatch("next", id)} {
				if !strings.Contains(answer, `"status":400`) {
					t.Errorf("a batch that names %q got %s", id, answer)
				}
			}
			_, err := c.Client.Send(t.Context(), client.Message{Type: "quiet", Key: "x", Name: "line", ID: id, Body: []byte(`{"Line":"fee"}`)})
			if !api.HasCode(err, api.CodeInvalid) {
				t.Errorf("the client's send of %q got %v", id, err)
			}
		}
		fit := []string{"INV 812", "INV\t812", "INV, 812", "\u00a0INV\u0085", `"INV"`}
		for _, id := range fit {
			inBatch(id, "")
			if status, answer := post(c, "/v1/actors/quiet/x/line", `{"Line":"fee"}`, "Idempotency-Key", id); status != http.StatusOK || !strings.Contains(answer, `"duplicate":true`) {
				t.Errorf("the repeat of %q got %d %s", id, status, answer)
			}
		}
		var read struct{ State quietLog }
		if getJSON(t, c, "/v1/actors/quiet/x", &read); !slices.Equal(read.State.Lines, slices.Repeat([]string{"fee"}, len(fit))) {
			t.Errorf("%d ids were fit, and the actor has %q", len(fit), read.State.Lines)
		}
	})
}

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
