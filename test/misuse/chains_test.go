package misuse_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// chained sends to one actor, whose state lists the ids that it has applied.
type chained struct {
	*memcluster.Cluster
	t   *testing.T
	key string
}

func inChains(t *testing.T, test func(c chained)) {
	memcluster.Run(t, []actor.Definition{actor.Define("chain", actor.On[chainLine]("line"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 3`)
		test(chained{c, t, "x"})
	})
}

func (c chained) entry(id string, after ...string) map[string]any {
	e := map[string]any{"type": "chain", "key": c.key, "message": "line", "id": id, "body": chainLine{id}}
	if len(after) == 1 {
		e["after"] = after[0]
	} else if len(after) > 1 {
		e["after"] = after
	}
	return e
}

func (c chained) batch(entries ...map[string]any) (statuses []int) {
	body, _ := json.Marshal(map[string]any{"sends": entries})
	_, answer := post(c.Cluster, "/v1/batch", string(body))
	var parsed struct{ Results []struct{ Status int } }
	if json.Unmarshal([]byte(answer), &parsed) != nil || len(parsed.Results) != len(entries) {
		c.t.Errorf("a batch got %s", answer)
	}
	for _, r := range parsed.Results {
		statuses = append(statuses, r.Status)
	}
	return statuses
}

func (c chained) mustBatch(entries ...map[string]any) {
	if statuses := c.batch(entries...); slices.ContainsFunc(statuses, func(s int) bool { return s != http.StatusOK }) {
		c.t.Errorf("%s: a batch got %v", c.key, statuses)
	}
}

func (c chained) send(status int, id string, after ...string) {
	r, _ := http.NewRequest(http.MethodPost, c.Nodes[1].URL+"/v1/actors/chain/"+c.key+"/line", strings.NewReader(fmt.Sprintf(`{"Line":%q}`, id)))
	r.Header[api.HeaderID], r.Header[api.HeaderAfter] = []string{id}, after
	response, err := c.HTTP.Do(r)
	if err != nil {
		c.t.Error(err)
		return
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != status {
		c.t.Errorf("%s got %d %s, want %d", id, response.StatusCode, body, status)
	}
}

func (c chained) want(ids ...string) {
	c.t.Helper()
	var read struct{ State chainLog }
	if getJSON(c.t, c.Cluster, "/v1/actors/chain/"+c.key, &read); !slices.Equal(read.State.Lines, ids) {
		c.t.Errorf("%s has %q, want %q", c.key, read.State.Lines, ids)
	}
}

// staggered starts each step 100 ms after the one before, and waits for all.
func staggered(steps ...func()) {
	var all sync.WaitGroup
	for _, step := range steps {
		all.Go(step)
		time.Sleep(100 * time.Millisecond)
	}
	all.Wait()
}

func TestAfterNamesSeveralIDs(t *testing.T) {
	inChains(t, func(c chained) {
		c.send(200, "A, old")
		staggered(
			func() { c.mustBatch(c.entry("C", "Y", "A, old", "B")) },
			func() { c.send(200, "B", "Y", "A, old", "Z") },
			func() { c.send(200, "Y") },
			func() { c.send(200, "Z") },
		)
		c.send(425, "D", "C", "never")
		c.send(200, "E", "A, old")

		many := slices.Repeat([]string{"C"}, api.MaxAfter+1)
		for _, bad := range [][]string{many, {"C", ""}, {"", "C"}, {"C", "F"}, {"C", strings.Repeat("x", 129)}} {
			if c.send(400, "F", bad...); c.batch(c.entry("F", bad...))[0] != 400 {
				t.Errorf("a batch takes %q", bad)
			}
		}
		odd := c.entry("F")
		if odd["after"] = []any{"C", 1}; c.batch(odd)[0] != 400 {
			t.Error("a batch takes a number for an id")
		}
		c.send(200, "F", many[1:]...)
		c.want("A, old", "Y", "Z", "B", "C", "E", "F")
	})
}

// The chains have any share of repeats, lie in their batches in any order, and come after a message that is late.
func TestBatchKeepsItsChainAcrossRepeats(t *testing.T) {
	inChains(t, func(c chained) {
		for seed := range uint64(25) {
			r, length := rand.New(rand.NewPCG(seed, 0)), 40
			if c.key = fmt.Sprint(seed); seed < 2 {
				length = api.MaxBatchSends
			}
			repeats := []float64{0.5, 0.99, 0.1, 0.9, 0.3}[seed%5]
			want, fresh := []string{"first"}, []string{"late"}
			old, chain := []map[string]any{c.entry("first")}, []map[string]any{}
			for i, last := 0, "late"; i < length; i++ {
				id := fmt.Sprint(i)
				if i < length-1 && (i == 0 || r.Float64() < repeats) {
					old, want = append(old, c.entry(id, want[len(want)-1])), append(want, id)
				} else {
					fresh = append(fresh, id)
				}
				chain, last = append(chain, c.entry(id, last)), id
			}
			c.mustBatch(old...)
			if seed%2 == 1 {
				r.Shuffle(length, func(i, k int) { chain[i], chain[k] = chain[k], chain[i] })
			}
			staggered(func() { c.mustBatch(chain...) }, func() { c.send(200, "late") })
			c.mustBatch(chain...)
			c.want(append(want, fresh...)...)
		}
	})
}

func TestChainPassesThroughACopyThatIsRejected(t *testing.T) {
	inChains(t, func(c chained) {
		for status, change := range map[int][2]any{409: {"body", chainLine{"other"}}, 404: {"message", "none"}} {
			c.key = fmt.Sprint(status)
			c.send(200, "A")
			repeat := c.entry("A", "Z")
			repeat[change[0].(string)] = change[1]
			if got := c.batch(c.entry("B", "A"), repeat); !slices.Equal(got, []int{425, status}) {
				t.Errorf("without Z, B and the copy of A got %v", got)
			}
			c.want("A")
		}
	})
}

// In the chain A, B, C, A, what B comes after is the first copy of A.
func TestARepeatDoesNotHoldUpItsOwnPredecessors(t *testing.T) {
	inChains(t, func(c chained) {
		for i, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			for _, route := range []string{"single", "batch"} {
				c.key = fmt.Sprint(route, i)
				c.send(200, "A")
				var steps []func()
				var entries []map[string]any
				for _, k := range order {
					link := [][2]string{{"B", "A"}, {"C", "B"}, {"A", "C"}}[k]
					steps, entries = append(steps, func() { c.send(200, link[0], link[1]) }), append(entries, c.entry(link[0], link[1]))
				}
				if route == "single" {
					staggered(steps...)
				} else if slices.Index(order, 0) < slices.Index(order, 2) {
					c.mustBatch(entries...)
				} else { // B is listed after the repeat, and may be meant to follow it and a first copy of C
					repeat := slices.Index(order, 2)
					if statuses := c.batch(entries...); statuses[repeat] != http.StatusOK {
						t.Errorf("%s: a batch got %v", c.key, statuses)
					}
					c.mustBatch(slices.Delete(entries, repeat, repeat+1)...)
				}
				c.want("A", "B", "C")
			}
		}
	})
}

func TestARepeatWhosePredecessorNeverComesBlocksNobodyForGood(t *testing.T) {
	inChains(t, func(c chained) {
		c.send(200, "A")
		for range 2 * api.MaxAfter {
			c.send(200, "A", "never")
		}
		c.send(425, "B", "A")
		time.Sleep(time.Second)
		c.send(200, "B", "A")
		c.want("A", "B")
	})
}

// Two repeats come after 80 messages between them, which is more than their successor can keep track of. It must not leave any out.
func TestSuccessorOfManyLinksIsNotLetThrough(t *testing.T) {
	inChains(t, func(c chained) {
		c.send(200, "first")
		c.send(200, "P")
		c.send(200, "Q")
		want, last := []string{"first", "P", "Q"}, "first"
		var late []map[string]any
		for _, repeat := range []string{"P", "Q"} {
			for i := range 40 {
				id := fmt.Sprint(repeat, i)
				late, want, last = append(late, c.entry(id, last)), append(want, id), id
			}
			c.send(200, repeat, want[len(want)-40:]...)
		}
		c.mustBatch(late[:79]...)
		if status := c.batch(c.entry("B", "P", "Q"))[0]; status == http.StatusOK {
			t.Error("B has overtaken")
		}
		c.mustBatch(late[79])
		c.insist(c.Nodes[1], c.entry("B", "P", "Q"))
		c.want(append(want, "B")...)
	})
}
