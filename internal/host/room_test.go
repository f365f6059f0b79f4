package host_test

import (
	"context"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/smalldisk"
)

type (
	attic struct {
		Used bool
		Junk []byte
	}
	// hoardIn puts so many bytes in one place. Its Note goes to the history.
	hoardIn struct {
		Place string
		Bytes int
		Note  []byte
	}
	rummage struct {
		Junk   []byte
		Panics bool
	}
	clearOut struct{ Note []byte }
	junkCame struct{}
)

const (
	atticBoxes = actor.Collection[attic, string, []byte]("boxes")
	junkDealer = actor.Service[int, []byte]("dealer")
)

func junk(bytes int) []byte {
	b := make([]byte, bytes)
	for i := range b {
		b[i] = byte(rand.Uint32())
	}
	return b
}

func (m hoardIn) Answer(t *actor.Turn[attic]) (reply []byte, _ error) {
	switch t.State.Used = true; m.Place {
	case "state":
		t.State.Junk = junk(m.Bytes)
	case "reply":
		reply = junk(m.Bytes)
	case "call":
		actor.Call(t, junkDealer, m.Bytes, junkCame{})
	case "item":
		atticBoxes.Put(t, "box", junk(m.Bytes))
	case "timer", "failing timer":
		t.SetTimerAt("rummage", t.Now().Truncate(3*time.Minute).Add(3*time.Minute), rummage{junk(m.Bytes), m.Place != "timer"})
	}
	return reply, nil
}

func (m rummage) Apply(*actor.Turn[attic]) error {
	if m.Panics {
		panic("a bug")
	}
	return nil
}

func (clearOut) Apply(t *actor.Turn[attic]) error {
	t.End()
	return nil
}

func (junkCame) Resume(*actor.Turn[attic], []byte, error) error { return nil }

const atticDisk = 64 << 20

// attics is one node on a small disk.
type attics struct {
	*memcluster.Cluster
	t      *testing.T
	disk   smalldisk.FS
	count  int
	opened chan struct{} // the dealer answers once it is closed
}

func runAttics(t *testing.T, retention time.Duration, options []actor.Part[attic], story func(*attics)) {
	options = append(options, actor.Holds(atticBoxes), actor.OnQuestion[hoardIn]("hoard"), actor.On[rummage]("rummage"), actor.On[clearOut]("clear"), actor.OnAnswer[junkCame]("delivered"))
	memcluster.Run(t, []actor.Definition{actor.Define("attic", options...)}, func(t *testing.T, c *memcluster.Cluster) {
		a := &attics{Cluster: c, t: t, opened: make(chan struct{})}
		c.Add().Tune = func(e *env.Env) {
			a.disk = smalldisk.New(memcluster.Data, atticDisk).Wrap(e.FS)
			e.FS = a.disk
		}
		services, err := actor.Services(junkDealer.Provide(func(_ context.Context, _ string, bytes int) ([]byte, error) {
			<-a.opened
			return junk(bytes), nil
		}, actor.Limits{Concurrency: 16}))
		c.Must(err)
		c.Nodes[0].Config.Services = services
		c.Found(1, `"shards": 2`, fmt.Sprintf(`"retention_ms": %d`, retention.Milliseconds()))
		story(a)
		if status, body := c.Nodes[0].Get("/v1/actors/attic"); c.Nodes[0].Died() || status != http.StatusOK {
			t.Errorf("up to %d MiB were used, and a read gets %d %.200s", a.disk.Peak()>>20, status, body)
		}
	})
}

const atticsInBatch = 25

// atticKey is long, and does not compress.
func atticKey(n int) string {
	return fmt.Sprintf("%x%x", sha512.Sum512(fmt.Append(nil, n)), sha512.Sum384(fmt.Append(nil, n)))
}

func (a *attics) batch(first int, message string, body func() any) string {
	var sends []map[string]any
	for i := range atticsInBatch {
		sends = append(sends, map[string]any{"type": "attic", "key": atticKey(first + i), "message": message, "id": message, "body": body()})
	}
	text, err := json.Marshal(map[string]any{"sends": sends})
	a.Must(err)
	return string(text)
}

// send returns how many of a batch were applied.
func (a *attics) send(batch string) int {
	response, err := a.HTTP.Do(post(a.t.Context(), a.Nodes[0].URL+"/v1/batch", batch))
	a.Must(err)
	defer response.Body.Close()
	var answer struct{ Results []struct{ Status int } }
	a.Must(json.NewDecoder(response.Body).Decode(&answer))
	applied := 0
	for _, r := range answer.Results {
		if r.Status == http.StatusOK {
			applied++
		}
	}
	time.Sleep(50 * time.Millisecond)
	return applied
}

// insist reports whether all of a batch were applied within some time.
func (a *attics) insist(patience time.Duration, first int, message string, body func() any) bool {
	for began, batch := time.Now(), a.batch(first, message, body); a.send(batch) < atticsInBatch; time.Sleep(time.Second) {
		if time.Since(began) > patience {
			return false
		}
	}
	return true
}

// fill makes actors until they are refused, or have taken so much of the disk.
func (a *attics) fill(upTo int64, place string, bytes int) {
	body := func() any {
		if place == "history" {
			return hoardIn{Note: junk(bytes)}
		}
		return hoardIn{Place: place, Bytes: bytes}
	}
	for a.disk.Used() < upTo && a.insist(10*time.Second, a.count, "hoard", body) {
		a.count += atticsInBatch
	}
	if usage, _ := a.disk.GetDiskUsage(""); usage.UsedBytes < usage.AvailBytes {
		a.t.Fatalf("sends are refused with %+v", usage)
	}
}

func TestEndsThatAddMoreThanTheyFreeDoNotFillADisk(t *testing.T) {
	runAttics(t, time.Hour, nil, func(a *attics) {
		for ; a.count < 6000; a.count += atticsInBatch {
			a.send(a.batch(a.count, "hoard", func() any { return hoardIn{} }))
		}
		small := a.count
		a.fill(atticDisk, "state", 16<<10)
		ended := 0
		for ended < small && a.insist(10*time.Second, ended, "clear", func() any { return clearOut{junk(2000)} }) {
			ended += atticsInBatch
		}
		if ended == 0 || ended == small {
			a.t.Fatalf("%d of %d ends were taken", ended, small)
		}
		if !a.insist(10*time.Second, small, "clear", func() any { return clearOut{} }) {
			a.t.Error("ends that free room are held back too")
		}
	})
}

func TestTimersThatComeDueTogetherDoNotFillADisk(t *testing.T) {
	for _, place := range []string{"timer", "failing timer"} {
		t.Run(place, func(t *testing.T) {
			runAttics(t, time.Hour, nil, func(a *attics) {
				a.fill(atticDisk*2/3, place, 64<<10)
				time.Sleep(4 * time.Minute)
				if turns := int(gauge(a.Nodes[0], "keelhaul_host_turns_total")); place == "timer" && turns < 2*a.count {
					a.t.Errorf("%d of %d timers have fired", turns-a.count, a.count)
				}
			})
		})
	}
}

func TestAFullNodeResumesOnceActorsAreEndedOrErased(t *testing.T) {
	for _, c := range []struct {
		place, message string
		retention      time.Duration
		options        []actor.Part[attic]
	}{
		{"state", "clear", time.Hour, nil},
		{"item", "clear", time.Hour, nil},
		{"reply", "clear", 7 * time.Second, []actor.Part[attic]{actor.KeepIDsAfterEnd[attic](7 * time.Second)}},
		{"state", "$erase", time.Hour, nil},
		{"timer", "$erase", time.Hour, nil},
		{"reply", "$erase", time.Hour, nil},
		{"history", "$erase", time.Hour, nil},
	} {
		t.Run(c.place+" "+c.message, func(t *testing.T) {
			runAttics(t, c.retention, c.options, func(a *attics) { a.resumeOnceFull(c.place, c.message) })
		})
	}
}

// resumeOnceFull fills the disk by one place, gives up half of the actors by a message, and wants sends to be taken again.
func (a *attics) resumeOnceFull(place, message string) {
	time.Sleep(70 * time.Second) // the next purge is an hour away
	a.fill(atticDisk, place, 32<<10)
	a.disk.Resize(a.disk.Used() + 3<<20) // under a quarter of the reserve
	time.Sleep(time.Second)
	for first := 0; first < a.count/2; first += atticsInBatch {
		if !a.insist(10*time.Second, first, message, func() any { return struct{}{} }) {
			a.t.Fatalf("only %d of %d could be given up", first, a.count)
		}
	}
	if !a.insist(30*time.Second, a.count+atticsInBatch, "hoard", func() any { return hoardIn{Place: "state", Bytes: 32 << 10} }) {
		a.t.Errorf("sends are still refused, with %d MiB in use", a.disk.Used()>>20)
	}
}

func TestErasuresAndTheExpiryOfBodiesDoNotFillADisk(t *testing.T) {
	t.Run("erasures", func(t *testing.T) {
		runAttics(t, time.Hour, nil, func(a *attics) {
			time.Sleep(70 * time.Second) // the next purge is an hour away
			a.disk.Resize(atticDisk / 4)
			for first := 0; first < 3000; first += atticsInBatch {
				if !a.insist(time.Minute, first, "hoard", func() any { return hoardIn{} }) || !a.insist(time.Minute, first, "$erase", func() any { return struct{}{} }) {
					a.t.Fatalf("only %d actors were erased", first)
				}
			}
			time.Sleep(time.Minute)
		})
	})
	t.Run("expiry", func(t *testing.T) {
		runAttics(t, 14*time.Minute, []actor.Part[attic]{actor.ShortenRetention[attic](7 * time.Second)}, func(a *attics) {
			a.disk.Resize(atticDisk / 3)
			a.fill(atticDisk, "history", 64)
			time.Sleep(5 * time.Minute)
			if _, turns := a.Nodes[0].Get("/v1/actors/attic/" + atticKey(0) + "/history"); !strings.Contains(turns, `"erased":true`) {
				a.t.Errorf("a body has not expired: %s", turns)
			}
		})
	})
}

func TestAnswersToCallsDoNotFillADisk(t *testing.T) {
	runAttics(t, time.Hour, nil, func(a *attics) {
		for ; a.count < 1200; a.count += atticsInBatch {
			a.send(a.batch(a.count, "hoard", func() any { return hoardIn{Place: "call", Bytes: 64 << 10} }))
		}
		close(a.opened)
		time.Sleep(time.Minute)
		a.disk.Resize(4 * atticDisk)
		time.Sleep(2 * time.Minute)
		if turns := int(gauge(a.Nodes[0], "keelhaul_host_turns_total")); turns != 2*a.count {
			a.t.Errorf("with room again, %d of %d calls have had their sequel", turns-a.count, a.count)
		}
	})
}

type filing struct{}

const filedPapers actor.Collection[filing, string, string] = "papers"

// refile gives the first papers a size, or with none deletes them. It also sets or cancels timers.
type refile struct {
	Papers, Bytes, Set, Cancel int
	Names                      string // stands for a list of what is to go
}

func (m refile) Apply(t *actor.Turn[filing]) error {
	for i := range m.Papers {
		if m.Bytes == 0 {
			filedPapers.Delete(t, fmt.Sprint(i))
		} else {
			filedPapers.Put(t, fmt.Sprint(i), strings.Repeat("x", m.Bytes))
		}
	}
	for i := range m.Set {
		t.SetTimer(fmt.Sprint(i), time.Hour, refile{})
	}
	for i := range m.Cancel {
		t.CancelTimer(fmt.Sprint(i))
	}
	return nil
}

func TestBugFullDisksHoldTurnsThatDelete(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("filing", actor.On[refile]("refile"), actor.Holds(filedPapers))}, func(t *testing.T, c *memcluster.Cluster) {
		disk := limitDisk(c.Add(), 100<<30)
		c.Found(1, `"shards": 1`)
		expect := func(want int, body string) {
			t.Helper()
			request := post(t.Context(), c.Nodes[0].URL+"/v1/actors/filing/a/refile", body)
			request.Header.Set("Idempotency-Key", fmt.Sprintf("%d %.60s", want, body))
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%.60s got %d, want %d", body, response.StatusCode, want)
			}
		}
		expect(http.StatusOK, `{"Papers": 10, "Bytes": 9000, "Set": 100}`)
		leave(200<<20, disk)
		expect(http.StatusTooManyRequests, `{"Papers": 11, "Bytes": 9000}`)
		expect(http.StatusTooManyRequests, `{"Papers": 1, "Bytes": 9000}`)
		expect(http.StatusOK, `{"Papers": 1, "Bytes": 1}`)
		expect(http.StatusOK, `{"Papers": 1}`)
		expect(http.StatusOK, `{"Papers": 9}`)
		expect(http.StatusOK, `{"Cancel": 100, "Names": "`+noise(6000)+`"}`)
		expect(http.StatusTooManyRequests, `{"Cancel": 101}`) // none is set
	})
}

// A copy fills a small disk, is refused and is thrown away, all between two measurements of the disk.
func TestBugBriefRefusalGoesUnseen(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.RepairAfter = 10 * time.Second
		}
		c.Found(3, `"shards": 1`)
		for key := range 48 {
			response, err := c.HTTP.Do(post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("crate %d got %d", key, response.StatusCode)
			}
			time.Sleep(50 * time.Millisecond)
		}
		small := c.Add()
		disk := limitDisk(small, 64<<20) // of which 16 are its reserve
		small.Start()
		time.Sleep(20 * time.Second)
		leave(10<<20, disk)
		c.Nodes[2].Kill()
		time.Sleep(40 * time.Second)
		if replicasOf(c, c.Nodes[2]) == 0 {
			t.Fatal("the shard has fitted on the small disk")
		}
		c.Add().Start()
		time.Sleep(2 * time.Minute)
		if replicasOf(c, c.Nodes[2]) > 0 {
			t.Error("the shard lacks a replica, though a node has had room for two minutes")
		}
	})
}
