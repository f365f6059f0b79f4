package host_test

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A weed's handler sends more of its message, until the program is mended.
type (
	weed   struct{ Arrived bool }
	spread struct {
		Copies int
		Among  int // keys; zero for ever new ones
		Pad    string
	}
	// ping has a weed send pong to another, as innocent mail of the same type.
	ping   struct{ To actor.Key[weed] }
	pong   struct{}
	wither spread
)

func (m spread) Apply(t *actor.Turn[weed]) error {
	time.Sleep(time.Second) // or the test's time would not pass
	for range m.Copies {
		key := rand.Int()
		if m.Among > 0 {
			key %= m.Among
		}
		actor.Send(t, actor.Key[weed](strconv.Itoa(key)), m)
	}
	return nil
}

func (wither) Apply(*actor.Turn[weed]) error { return nil }

func (m ping) Apply(t *actor.Turn[weed]) error {
	actor.Send(t, m.To, pong{})
	return nil
}

func (pong) Apply(t *actor.Turn[weed]) error {
	t.State.Arrived = true
	return nil
}

func gauge(n *memcluster.Node, series string) float64 {
	_, metrics := n.Get("/metrics")
	_, rest, _ := strings.Cut(metrics, "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func TestMailThatMultipliesHarmsNobodyElseAndEndsWithAFix(t *testing.T) {
	const backlogAge = `keelhaul_host_mail_backlog_seconds{chained="true",message="spread",type="weed"}`
	weeds := []actor.Definition{actor.Define("weed", actor.On[spread]("spread"), actor.On[ping]("ping"), actor.On[pong]("pong"))}
	for name, seed := range map[string]spread{
		"to new actors": {Copies: 2},
		"large":         {Copies: 2, Among: 500, Pad: strings.Repeat("x", 200<<10)},
		"among a few":   {Copies: 20, Among: 50},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, weeds, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(1, `"shards": 4`)
				n := c.Nodes[0]
				pings := 0
				watch := func(seconds int) {
					for range seconds {
						pings++
						key := actor.Key[weed](fmt.Sprint("good", pings))
						c.Must(client.Send(t.Context(), c.Client, "ping", key, ping{To: key + "'s"}))
						time.Sleep(time.Second)
						if _, state := n.Get("/v1/actors/weed/" + string(key) + "'s"); !strings.Contains(state, `"Arrived":true`) {
							t.Fatalf("a second after %s sent its mail: %s", key, state)
						}
						// Messages may have an eighth of the memory, and clients only the first three quarters of that.
						if held := gauge(n, "keelhaul_host_queued_bytes"); held > node.KeptMemory/8*2/3 {
							t.Fatalf("messages hold %.0f bytes", held)
						}
					}
				}
				c.Must(client.Send(t.Context(), c.Client, "seed", "first", seed))
				watch(30)
				if _, vitals := n.Get("/v1/cluster/vitals"); !strings.Contains(vitals, `"mail_backlog"`) || gauge(n, backlogAge) < 15 {
					t.Errorf("the runaway does not show in %s", vitals)
				}

				n.Kill()
				n.Start()
				time.Sleep(5 * time.Second)
				watch(5)

				c.Must(n.Stop())
				mended, err := actor.Registry(actor.Define("weed", actor.On[wither]("spread")))
				c.Must(err)
				n.Config.Types = mended
				n.Start()
				time.Sleep(10 * time.Second)
				if age, routes := gauge(n, backlogAge), gauge(n, "keelhaul_host_routes_waiting"); age+routes+gauge(n, "keelhaul_host_queued_bytes") != 0 {
					t.Errorf("after the fix the backlog is %v s old, %v routes wait, or memory is held", age, routes)
				}
			})
		})
	}
}

// scatter has a weed send pong to that many others.
type scatter struct{ Count int }

func (m scatter) Apply(t *actor.Turn[weed]) error {
	for i := range m.Count {
		actor.Send(t, actor.Key[weed](fmt.Sprint(t.Key(), "-", i)), pong{})
	}
	return nil
}

func TestABacklogLargerThanMemoryDrainsSoonAfterALongCut(t *testing.T) {
	weeds := []actor.Definition{actor.Define("weed", actor.On[scatter]("scatter"), actor.On[pong]("pong"))}
	memcluster.Run(t, weeds, func(t *testing.T, c *memcluster.Cluster) {
		const each = 4000
		c.Found(5, `"shards": 16`)
		total := func(series string) (sum int) {
			for _, n := range c.Nodes {
				sum += int(gauge(n, series))
			}
			return sum
		}
		c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP}, []string{c.Nodes[3].IP, c.Nodes[4].IP})
		time.Sleep(10 * time.Second)
		sent := 0
		for i := 0; sent < 15*each; i++ {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			response, err := c.HTTP.Do(post(ctx, fmt.Sprint(c.Nodes[0].URL, "/v1/actors/weed/", i, "/scatter"), fmt.Sprint(`{"Count":`, each, `}`)))
			if err == nil {
				if response.Body.Close(); response.StatusCode == http.StatusOK {
					sent += each
				}
			}
			cancel()
		}
		time.Sleep(5 * time.Minute)
		waiting := sent - total("keelhaul_host_mail_delivered_total")
		if inMemory := total("keelhaul_host_routes_waiting"); inMemory >= waiting {
			t.Errorf("%d messages wait, and %d routes are in memory", waiting, inMemory)
		}

		c.Net.Heal()
		healed := time.Now()
		for total("keelhaul_host_turns_total") < sent+sent/each {
			if time.Sleep(250 * time.Millisecond); time.Since(healed) > 15*time.Second {
				t.Fatalf("%d turns for %d messages", total("keelhaul_host_turns_total"), sent)
			}
		}
		t.Logf("%d messages waited, and had their turns %v after the heal", waiting, time.Since(healed))
	})
}

func post(ctx context.Context, url, body string) *http.Request {
	r, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	r.Header.Set("Idempotency-Key", "1")
	return r
}

// finiteDisk is measured whenever it is asked how full it is, and takes no writes while it is full.
type finiteDisk struct {
	vfs.FS
	size, foreign, free *atomic.Int64
}

func limitDisk(n *memcluster.Node, size int64) finiteDisk {
	d := finiteDisk{size: new(atomic.Int64), foreign: new(atomic.Int64), free: new(atomic.Int64)}
	d.size.Store(size)
	d.free.Store(size)
	n.Tune = func(e *env.Env) {
		own := d
		own.FS = errorfs.Wrap(e.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && d.free.Load() <= 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
		e.FS = own
	}
	return d
}

func (d finiteDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size := d.size.Load()
	free := max(size-d.foreign.Load()-d.bytesBelow(memcluster.Data), 0)
	d.free.Store(free)
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(size), UsedBytes: uint64(size - free)}, nil
}

func (d finiteDisk) bytesBelow(path string) (bytes int64) {
	info, err := d.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := d.List(path)
	for _, name := range names {
		bytes += d.bytesBelow(d.PathJoin(path, name))
	}
	return bytes
}

// leave has other files take all but so much of a large disk, and waits until the cluster knows.
func leave(bytes int64, disks ...finiteDisk) {
	for _, d := range disks {
		d.foreign.Add(d.free.Load() - bytes)
	}
	time.Sleep(5 * time.Second)
}

func noise(bytes int) string {
	var b strings.Builder
	for b.Len() < bytes {
		b.WriteString(cryptorand.Text())
	}
	return b.String()
}

// wilt is spread, mended.
type wilt spread

func (wilt) Apply(*actor.Turn[weed]) error {
	time.Sleep(250 * time.Millisecond) // or the whole backlog would move before the disk is next measured
	return nil
}

// One message starts a handler whose mail multiplies. It is held back before it has filled the disk, others
// are served meanwhile, and with a handler that stops the backlog drains and gives its space back.
func TestBugRunawayMailFillsDisks(t *testing.T) {
	const reserve, spare, tooMuch = 512 << 20, 48 << 20, 160 << 20
	weeds := []actor.Definition{actor.Define("weed", actor.On[spread]("spread"), actor.On[pong]("pong"))}
	memcluster.Run(t, weeds, func(t *testing.T, c *memcluster.Cluster) {
		n := c.Add()
		disk := limitDisk(n, 100<<30)
		c.Found(1, `"shards": 4`, `"retention_ms": 70000`)
		leave(reserve+spare, disk)
		c.Must(client.Send(t.Context(), c.Client, "seed", "first", spread{Copies: 2, Among: 16, Pad: noise(64 << 10)}))
		least := int64(reserve + spare)
		for second := range 120 {
			time.Sleep(time.Second)
			if least = min(least, disk.free.Load()); reserve+spare-least > tooMuch {
				t.Fatalf("after %d s one message has taken %d MiB of a disk that is nearly full", second, tooMuch>>20)
			}
		}
		if least > reserve+reserve/16 { // once it is held, that much may be free
			t.Fatalf("the runaway was stopped with %d MiB free", least>>20)
		}
		c.Must(client.Send(t.Context(), c.Client, "other", "other", pong{}))
		if parked := gauge(n, "keelhaul_host_parked"); parked > 0 {
			t.Errorf("%v messages were parked for lack of space", parked)
		}

		c.Must(n.Stop())
		mended, err := actor.Registry(actor.Define("weed", actor.On[wilt]("spread")))
		c.Must(err)
		n.Config.Types = mended
		n.Start()
		time.Sleep(10 * time.Minute)
		if routes, free := gauge(n, "keelhaul_host_routes_waiting"), disk.free.Load(); routes > 0 || free < reserve {
			t.Errorf("after the fix %v routes wait, and %d MiB are free", routes, free>>20)
		}
	})
}

type (
	crate struct {
		Goods string
		Count int
	}
	stow    struct{ Goods string }
	scrap   struct{}
	forward struct{ To actor.Key[crate] }
)

func (m stow) Apply(t *actor.Turn[crate]) error {
	t.State.Goods, t.State.Count = m.Goods, t.State.Count+1
	return nil
}

func (scrap) Apply(t *actor.Turn[crate]) error {
	t.End()
	return nil
}

func (m forward) Apply(t *actor.Turn[crate]) error {
	actor.Send(t, m.To, stow{Goods: noise(3 << 10)})
	t.SetTimer("later", 20*time.Second, stow{})
	return nil
}

// The host's own disk has room throughout. Its followers' decide what it takes.
func TestAShardHoldsTurnsBackWhileMostOfItsDisksAreNearlyFull(t *testing.T) {
	crates := []actor.Definition{actor.Define("crate", actor.On[stow]("stow"), actor.On[scrap]("scrap"), actor.On[forward]("forward"))}
	memcluster.Run(t, crates, func(t *testing.T, c *memcluster.Cluster) {
		var followers []finiteDisk
		for range 3 {
			followers = append(followers, limitDisk(c.Add(), 100<<30))
		}
		c.Found(3, `"shards": 1`)
		large := fmt.Sprintf(`{"Goods": %q}`, noise(64<<10))
		expect := func(want int, path, id, body string) {
			t.Helper()
			request := post(t.Context(), c.Nodes[0].URL+"/v1/actors/crate/"+path, body)
			request.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body)
			if response.StatusCode != want || want != http.StatusOK && !strings.Contains(string(answer), "nearly full") {
				t.Fatalf("%s %s: want %d, got %d %.200s", path, id, want, response.StatusCode, answer)
			}
		}
		count := func(key string, want int) {
			t.Helper()
			if _, state := c.Nodes[0].Get("/v1/actors/crate/" + key); !strings.Contains(state, fmt.Sprintf(`"Count":%d}`, want)) {
				t.Fatalf("%s should have had %d messages: %.200s", key, want, state)
			}
		}
		expect(200, "a/stow", "1", large)
		for i, n := range c.Nodes {
			if gauge(n, "keelhaul_host_turns_total") > 0 {
				followers = append(followers[:i], followers[i+1:]...)
			}
		}

		leave(1<<30, followers...) // 99% full
		expect(200, "b/stow", "1", large)
		leave(50<<20, followers[0]) // which the others can do without
		expect(200, "c/stow", "1", large)

		leave(400<<20, followers[1])
		expect(429, "d/stow", "1", large)
		expect(200, "e/forward", "1", `{"To": "f"}`)

		leave(50<<20, followers[1])
		expect(429, "g/stow", "1", `{}`)
		expect(200, "a/stow", "1", large) // a repeat
		expect(200, "b/scrap", "2", `{}`)
		expect(429, "b/scrap", "3", `{}`) // which deletes nothing
		expect(200, "c/stow", "2", `{}`)
		time.Sleep(3 * time.Minute)
		count("d", 0)
		count("e", 0)
		if _, parked := c.Nodes[0].Get("/v1/parked"); strings.Contains(parked, "crate") {
			t.Errorf("a timer was parked for lack of space: %s", parked)
		}

		leave(1<<30, followers[1])
		expect(200, "d/stow", "1", large)
		for _, key := range []string{"a", "d", "e", "f"} {
			count(key, 1)
		}
	})
}
