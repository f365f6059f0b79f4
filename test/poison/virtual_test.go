package poison_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// world is an in-process cluster in which every node is a replica of every shard.
type world struct {
	*memcluster.Cluster
	t *testing.T
}

func play(t *testing.T, nodes int, story func(*testing.T, world)) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		services, err := actor.Services(provider)
		c.Must(err)
		for range nodes {
			c.Add().Config.Services = services
		}
		c.Mortal = true
		c.Found(nodes, fmt.Sprint(`"replicas": `, nodes), `"shards": 3`)
		story(t, world{c, t})
	})
}

func (w world) post(path, id string, body any) (status int, answer string) {
	return w.request("POST", path, id, body)
}

// request retries on each node in turn, as a plain HTTP caller would, until it has a final answer.
func (w world) request(method, path, id string, body any) (status int, answer string) {
	data, _ := json.Marshal(body)
	for try := 0; try < 40 && (status == 0 || status == 429 || status == 503); try++ {
		time.Sleep(time.Duration(min(try, 1)) * 300 * time.Millisecond)
		r, _ := http.NewRequest(method, w.Nodes[try%len(w.Nodes)].URL+path, strings.NewReader(string(data)))
		r.Header.Set("Idempotency-Key", id)
		if response, err := w.HTTP.Do(r); err == nil {
			text, _ := io.ReadAll(response.Body)
			response.Body.Close()
			status, answer = response.StatusCode, string(text)
		}
	}
	return status, answer
}

func (w world) send(key, id string, m any) (status int, answer string) {
	name := "do"
	if _, ok := m.(Later); ok {
		name = "later"
	}
	return w.post("/v1/actors/box/"+key+"/"+name, id, m)
}

func (w world) want(want int, text string) func(int, string) {
	return func(status int, answer string) {
		w.t.Helper()
		if status != want || !strings.Contains(answer, text) {
			w.t.Errorf("got %d %s, want %d with %q", status, answer, want, text)
		}
	}
}

func (w world) get(path string, out any) {
	w.t.Helper()
	status, body := w.Nodes[0].Get(path)
	w.want(200, "")(status, body)
	w.Must(json.Unmarshal([]byte(body), out))
}

func (w world) box(key string) Box {
	var read struct{ State Box }
	w.get("/v1/actors/box/"+key, &read)
	return read.State
}

func (w world) parked() (all []api.Stuck) {
	for after := ""; ; {
		var page api.StuckList
		w.get("/v1/parked?after="+after, &page)
		if all, after = append(all, page.Messages...), page.Next; after == "" {
			return all
		}
	}
}

// supervising restarts the nodes that die for that long, while do runs.
func (w world) supervising(d time.Duration, do func()) (deaths int) {
	var doing sync.WaitGroup
	defer doing.Wait()
	doing.Go(do)
	return w.Supervise(d)
}

func TestAFatalMessageIsParkedOnceAMajorityHasDied(t *testing.T) {
	parkedOnceAMajorityHasDied(t, "timer", "mail", "call")
}

func parkedOnceAMajorityHasDied(t *testing.T, ways ...string) {
	for _, by := range ways {
		for _, nodes := range []int{1, 3, 5} {
			t.Run(fmt.Sprint(by, "/", nodes), func(t *testing.T) {
				play(t, nodes, func(t *testing.T, w world) {
					deaths := w.supervising(20*time.Second, func() { w.want(200, "")(w.send("a", "1", Later{by, "die for now", time.Second})) })
					parked := w.parked()
					if deaths < 1 || deaths > nodes/2+1 || len(parked) != 1 || !strings.Contains(parked[0].Reason, fatal.Report) {
						t.Fatalf("%d deaths, and parked: %+v", deaths, parked)
					}
					m, key := parked[0], strings.TrimPrefix(parked[0].Actor, "box/")
					w.want(200, `"crash":"exit status 2`)(w.Nodes[0].Get("/v1/parked/message?actor=" + m.Actor + "&id=" + m.ID))
					w.want(500, fatal.Report)(w.post("/v1/parked/retry", "", api.Unpark{Actor: m.Actor, ID: m.ID}))
					w.want(200, "")(w.send(key, "2", Do{}))

					// The journal knows that it is deadly, although a loss of power makes every node forget.
					for _, n := range w.Nodes {
						n.PowerOff()
						n.Start()
					}
					if deaths := w.Supervise(20 * time.Second); deaths > 0 || len(w.parked()) != 1 {
						t.Fatalf("after a restart: %d deaths, and parked: %+v", deaths, w.parked())
					}

					deaths = w.Supervise(6 * time.Minute)
					if box := w.box(key); deaths > 0 || box.Done+box.Replies != 2 || len(w.parked()) > 0 {
						t.Errorf("once mended: %d deaths, %+v, and parked: %+v", deaths, box, w.parked())
					}
				})
			})
		}
	}
}

func TestParkedCallIsHeldAfterARestoreAndCanBeAnswered(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		w.supervising(3*time.Minute, func() { w.want(200, "")(w.send("a", "1", Later{"call", "die for now", 0})) })
		store, err := backup.OpenStore(t.TempDir())
		w.Must(err)
		_, err = backup.Take(t.Context(), &backup.Cluster{URLs: []string{w.Nodes[0].URL}, HTTP: w.HTTP}, store, backup.Options{})
		w.Must(err)
		for _, n := range w.Nodes {
			n.PowerOff()
		}
		for _, n := range w.Nodes {
			n.Config.Executable++
		}
		w.RestoreHeld(store)
		m := w.parked()[0]
		w.want(409, "calls are held")(w.post("/v1/parked/retry", "", api.Unpark{Actor: m.Actor, ID: m.ID}))
		time.Sleep(6 * time.Minute)
		calls := w.Nodes[0].Calls().Calls
		if len(calls) != 1 || !calls[0].Parked || !calls[0].Held || w.box("a").Replies != 0 {
			t.Fatalf("the calls are %+v", calls)
		}
		w.want(200, "")(w.post("/v1/calls/answer", "", api.EndCall{Actor: m.Actor, ID: calls[0].ID, Reply: []byte(`"paid"`)}))
		if time.Sleep(time.Second); w.box("a").Replies != 1 || len(w.parked()) > 0 {
			t.Errorf("%+v, and parked: %+v", w.box("a"), w.parked())
		}
	})
}

// restartAs stops all nodes in good order, which ends their holds, and starts an executable on them.
func (w world) restartAs(executable uint64) {
	for _, n := range w.Nodes {
		w.Must(n.Stop())
	}
	for _, n := range w.Nodes {
		n.Config.Executable = executable
		n.Start()
	}
	time.Sleep(5 * time.Second)
}

// shy is a network on which a process can be dialled at once, and cannot dial until later.
type shy struct {
	env.Network
	until time.Time
}

func (s shy) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if time.Now().Before(s.until) {
		return nil, errors.New("no route to host")
	}
	return s.Network.Dial(ctx, addr)
}

// A restarted node can vote on a connection that its peer dialled, while its warning finds none.
// Whether it does depends on the order of their random identities, so there are several clusters.
func TestNoVoteOvertakesAWarning(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			play(t, 5, func(t *testing.T, w world) {
				for _, n := range w.Nodes {
					n.Tune = func(e *env.Env) { e.Net = shy{e.Net, time.Now().Add(5 * time.Second)} }
				}
				deaths := w.supervising(30*time.Second, func() { w.want(200, "")(w.send("a", "1", Later{"timer", "die for now", time.Second})) })
				if parked := w.parked(); deaths > 3 || len(parked) != 1 {
					t.Errorf("%d deaths, and parked: %+v", deaths, parked)
				}
			})
		})
	}
}

func TestAFatalCallCanBeSkipped(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		w.supervising(20*time.Second, func() { w.send("a", "1", Later{By: "call", Bug: "die"}) })
		m := w.parked()[0]
		w.want(200, "{}")(w.post("/v1/parked/skip", "", api.Unpark{Actor: m.Actor, ID: m.ID}))
		time.Sleep(time.Second)
		w.want(200, `"result":{"outcome":"unanswered"`)(w.Nodes[0].Get("/v1/actors/box/a/history"))
		if deaths := w.Supervise(time.Minute); deaths > 0 || len(w.parked()) > 0 || w.box("a").Replies > 0 {
			t.Errorf("%d deaths, %+v, and parked: %+v", deaths, w.box("a"), w.parked())
		}
	})
}

func TestAClientsFatalMessageGets500(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		deaths := w.supervising(65*time.Minute, func() {
			w.want(500, fatal.Report)(w.send("a", "1", Do{"die"}))
			for i := range 20 { // the handler is now known to be deadly, on every node
				w.want(500, fatal.Report)(w.send(fmt.Sprint("b", i), "1", Do{"die"}))
			}
			time.Sleep(62 * time.Minute) // and by now is trusted again
			w.want(500, fatal.Report)(w.send("a", "1", Do{"die"}))
		})
		if deaths != 2 || w.box("a").Done != 0 {
			t.Errorf("%d deaths, and %+v", deaths, w.box("a"))
		}
	})
}

func TestHandlersWorkAsEverInAWorker(t *testing.T) {
	play(t, 1, func(t *testing.T, w world) {
		w.supervising(time.Minute, func() { w.want(500, "")(w.send("a", "1", Do{"die"})) })
		for i := 1; i <= 150; i++ { // several pages of rows
			w.want(200, fmt.Sprintf(`"reply":%d`, i))(w.send("a", fmt.Sprint("id", i), Do{}))
		}
		w.want(200, `"key":"150"`)(w.Nodes[0].Get("/v1/actors/box/a/collections/notes?limit=1000"))
		w.want(422, "no")(w.send("a", "refused", Do{"refuse"}))
		w.want(400, "Bug")(w.send("a", "bad", map[string]int{"Bug": 1}))
		w.want(500, "Goexit")(w.send("a", "goexit", Do{"goexit"}))
		w.want(500, "in a worker")(w.send("a", "hang", Do{"hang"}))
		w.want(200, "keelhaul_worker_calls_total 156")(w.Nodes[0].Get("/metrics"))
	})
}

func TestManyFatalTimersCostNoMoreDeathsThanOne(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		for i := range 200 {
			w.want(200, "")(w.send(fmt.Sprint("a", i), "1", Later{"timer", "die", 10*time.Second + time.Duration(i)*10*time.Millisecond}))
		}
		w.want(200, "")(w.send("late", "1", Later{"timer", "die", 45 * time.Second})) // when probation is over
		if deaths := w.Supervise(time.Minute); deaths > 3 || len(w.parked()) != 201 {
			t.Errorf("%d deaths, and %d parked", deaths, len(w.parked()))
		}
	})
}

// Scheduling decides what is beside the crash, so one play can miss a fault.
func TestWhatRanBesideAFatalMessageIsNotParked(t *testing.T) {
	for i := range 4 {
		t.Run(fmt.Sprint(i), crashBesideInnocents)
	}
}

func crashBesideInnocents(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		for i := range 30 {
			w.want(200, "")(w.send(fmt.Sprint("innocent", i), "1", Later{"timer", "slow", 5 * time.Second}))
		}
		w.want(200, "")(w.send("guilty", "1", Later{"timer", "die", 5500 * time.Millisecond}))
		deaths := w.Supervise(time.Minute)
		if parked := w.parked(); deaths > 2 || len(parked) != 1 || parked[0].Actor != "box/guilty" {
			t.Errorf("%d deaths, and parked: %+v", deaths, parked)
		}
		for i := range 30 {
			if box := w.box(fmt.Sprint("innocent", i)); box.Done != 1 {
				t.Errorf("innocent %d: %+v", i, box)
			}
		}
	})
}

func TestNoNumberOfKillsParksAnInnocentMessage(t *testing.T) {
	play(t, 1, func(t *testing.T, w world) {
		w.want(200, "")(w.send("a", "1", Later{"timer", "slow", 0}))
		for range 8 {
			time.Sleep(time.Second)
			w.Nodes[0].Kill()
			w.Nodes[0].Start()
		}
		time.Sleep(5 * time.Second)
		w.want(200, "keelhaul_worker_calls_total 1\n")(w.Nodes[0].Get("/metrics"))
		if len(w.parked()) > 0 || w.box("a").Done != 1 {
			t.Errorf("%+v, and parked: %+v", w.box("a"), w.parked())
		}
	})
}

func TestReadingAStateIsGuardedToo(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		bugs := map[Bug]string{"die": fatal.Report, "hang": "ran for more", "goexit": "Goexit", "unprintable": "cannot be printed"}
		for bug := range bugs {
			w.want(200, "")(w.send(string(bug), "1", Later{By: "read", Bug: bug}))
		}
		time.Sleep(time.Until(mendedAt))
		deaths := w.supervising(2*time.Minute, func() {
			for bug, text := range bugs {
				status := 500
				if bug == "hang" {
					status = 503
				}
				w.want(status, text)(w.request("GET", "/v1/actors/box/"+string(bug), "", nil))
			}
		})
		if deaths > 2 {
			t.Errorf("%d deaths", deaths)
		}
	})
}

func TestNoRecoverableBugEndsANodeOrTakesAServicesSlots(t *testing.T) {
	for _, bug := range []Bug{"nil", "goexit", "unprintable", "hang"} {
		t.Run(string(bug), func(t *testing.T) {
			play(t, 1, func(t *testing.T, w world) {
				for i := range 6 { // more than may hang for one actor, or be under way at the service
					w.want(500, "")(w.send("a", fmt.Sprint(i), Do{bug}))
					w.want(200, "")(w.send("b", fmt.Sprint(i), Later{By: "call", Bug: bug}))
				}
				w.want(200, "")(w.send("c", "1", Later{By: "call"}))
				time.Sleep(25 * time.Second)
				if w.box("c").Replies != 1 {
					t.Error("another actor's call has had no reply")
				}
				time.Sleep(time.Minute)
				w.want(200, "")(w.send("a", "after", Do{}))
			})
		})
	}
}

// A bug in a Migrate or an unmarshaler is met by every handler of the type, and by readers.
func TestAFatalStateKillsNoMoreForEachWayToReachIt(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			play(t, nodes, func(t *testing.T, w world) {
				keys := strings.Fields("a b c d e f")
				for _, key := range keys {
					w.want(200, "")(w.send(key, "1", Later{By: "read", Bug: "die"}))
				}
				time.Sleep(time.Until(mendedAt))
				deaths := w.supervising(time.Minute, func() { w.want(500, fatal.Report)(w.send("a", "2", Do{})) })
				deaths += w.supervising(time.Minute, func() {
					for _, key := range keys {
						w.want(500, fatal.Report)(w.send(key, "3", Later{}))
						w.want(500, fatal.Report)(w.request("GET", "/v1/actors/box/"+key, "", nil))
					}
				})
				if deaths > nodes/2+1 {
					t.Errorf("%d deaths", deaths)
				}
			})
		})
	}
}

// Under load, hundreds of calls are in a worker when one crashes it.
// An actor that has been fatal before has a worker apart. Of the others, not each meets the crowd in its worker.
func TestACrowdInAWorkerIsNotRepeatedOneByOne(t *testing.T) {
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		t.Run(key, func(t *testing.T) { crashInACrowd(t, key) })
	}
}

func crashInACrowd(t *testing.T, key string) {
	play(t, 3, func(t *testing.T, w world) {
		w.supervising(20*time.Second, func() { w.want(500, fatal.Report)(w.send("a", "1", Do{"die"})) })
		began := time.Now()
		var crowd sync.WaitGroup
		for i := range 200 {
			crowd.Go(func() { w.want(200, "")(w.send(fmt.Sprint(i), "1", Do{"slow"})) })
		}
		time.Sleep(time.Second)
		deaths := w.supervising(time.Second, func() { w.want(500, fatal.Report)(w.send(key, "2", Do{"die"})) })
		crowd.Wait()
		if took := time.Since(began); deaths > 0 || took > 15*time.Second {
			t.Errorf("%d more deaths, and the crowd was served after %v", deaths, took)
		}
	})
}

// Two hosts are cut off, or frozen, just before their calls overrun. Once they are back, they must still tell of them.
func TestBugCutLosesNewsOfAHang(t *testing.T) {
	for name, frozen := range map[string]bool{"cut": false, "frozen": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{actor.Define("box", actor.On[fester]("fester"))}, func(t *testing.T, c *memcluster.Cluster) {
				hangOutOfReach(t, c, frozen)
			})
		})
	}
}

func hangOutOfReach(t *testing.T, c *memcluster.Cluster, frozen bool) {
	c.Mortal = true
	c.Found(5, `"replicas": 5`, `"shards": 10`)
	time.Sleep(20 * time.Second) // for the hosts to be spread
	send := func(to *memcluster.Node, key int, wait time.Duration) {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(to.URL, "/v1/actors/box/", key, "/fester"), strings.NewReader(`{}`))
		request.Header.Set("Idempotency-Key", "1")
		if response, err := c.HTTP.Do(request); err == nil {
			response.Body.Close()
		}
	}
	var doomed, others []string
	for key := 100; len(doomed) < 2; key++ {
		var placement api.Placement
		_, body := c.Nodes[0].Get(fmt.Sprint("/v1/actors/box/", key, "/placement"))
		c.Must(json.Unmarshal([]byte(body), &placement))
		for _, n := range c.Nodes {
			if n.Config.Name == placement.Host && !slices.Contains(doomed, n.IP) {
				send(n, key, 500*time.Millisecond)
				doomed = append(doomed, n.IP)
			}
		}
	}
	for _, n := range c.Nodes {
		if !slices.Contains(doomed, n.IP) {
			others = append(others, n.IP)
		}
	}
	if frozen {
		c.Net.Freeze(doomed[0])
		c.Net.Freeze(doomed[1])
	} else {
		c.Net.Cut(doomed, others)
	}
	time.Sleep(20 * time.Second)
	c.Net.Heal()
	c.Net.Thaw(doomed[0])
	c.Net.Thaw(doomed[1])
	time.Sleep(25 * time.Second)

	for key := range 10 {
		send(c.Nodes[0], key, 5*time.Second)
	}
	if deaths := c.Supervise(2 * time.Minute); deaths != 2 {
		t.Errorf("%d deaths", deaths)
	}
}

// fester takes as long to kill as a stack overflow does on a starved node.
type fester struct{}

func (fester) Apply(*actor.Turn[Box]) error {
	time.Sleep(100 * time.Second)
	fatal.Die()
	return nil
}

// No node has died, and so none has warned, by the time that such messages have come to all.
func TestBugSlowDeathsWarnNobody(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("box", actor.On[fester]("fester"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Mortal = true
		c.Found(5, `"replicas": 5`, `"shards": 10`)
		time.Sleep(20 * time.Second) // for the hosts to be spread
		for key := range 12 {
			request, _ := http.NewRequest(http.MethodPost, fmt.Sprint(c.Nodes[0].URL, "/v1/actors/box/", key, "/fester"), strings.NewReader(`{}`))
			request.Header.Set("Idempotency-Key", "1")
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusInternalServerError {
				t.Fatalf("box %d got %d", key, response.StatusCode)
			}
			time.Sleep(time.Second)
		}
		if deaths := c.Supervise(2 * time.Minute); deaths != 2 {
			t.Errorf("%d deaths", deaths)
		}
	})
}
