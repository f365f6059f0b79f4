// Package sizes_test takes whole clusters to the limits in docs/guarantees.md, and past them.
package sizes_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// sack is an actor that makes things as large as it is told to.
type sack struct{ Filling, Heard string }

type key = actor.Key[sack]

// text is a long string in a short message.
type text struct {
	Unit  []byte
	Times int
}

func repeat(unit string, times int) text { return text{[]byte(unit), times} }

func (x text) String() string { return strings.Repeat(string(x.Unit), x.Times) }

type (
	fill struct {
		With    text
		Padding string
	}
	echo   struct{ text }
	refuse struct {
		Why     text
		Padding string
	}
	fail struct{ text }
	// provoke has a refusal come to the actor as mail, a timer, an answer and a call's result.
	provoke struct{ text }
	heard   struct{}
	// arm sets timers with the longest names, and disarm cancels them.
	arm    struct{ From, To int }
	disarm struct{ From, To int }
	end    struct{}
)

func (m fill) Apply(t *actor.Turn[sack]) error { t.State.Filling = m.With.String(); return nil }

func (m echo) Answer(*actor.Turn[sack]) (string, error) { return m.String(), nil }

func (m refuse) Apply(*actor.Turn[sack]) error { return errors.New(m.Why.String()) }

type question struct{ refuse }

func (m question) Answer(t *actor.Turn[sack]) (string, error) { return "", m.Apply(t) }

func (m fail) Apply(*actor.Turn[sack]) error { panic(m.String()) }

const naysayer actor.Service[text, string] = "naysayer"

func (m provoke) Apply(t *actor.Turn[sack]) error {
	no := refuse{Why: m.text}
	actor.Send(t, t.Key(), no)
	t.SetTimer("no", 0, no)
	actor.Ask(t, t.Key(), question{no}, time.Hour, heard{})
	actor.Call(t, naysayer, m.text, heard{})
	return nil
}

func (heard) Resume(t *actor.Turn[sack], _ string, err error) error {
	if refusal, ok := errors.AsType[*actor.Refusal](err); ok && isCut(refusal.Reason) {
		t.State.Heard += "no"
	}
	return nil
}

func timerName(i int) string { return fmt.Sprintf("%0*d", limits.Key, i) }

func (m arm) Apply(t *actor.Turn[sack]) error {
	for i := m.From; i < m.To; i++ {
		t.SetTimer(timerName(i), time.Hour, end{})
	}
	return nil
}

func (m disarm) Apply(t *actor.Turn[sack]) error {
	for i := m.From; i < m.To; i++ {
		t.CancelTimer(timerName(i))
	}
	return nil
}

func (end) Apply(t *actor.Turn[sack]) error { t.End(); return nil }

// relay asks a question whose body, reply and sequel all have the same JSON in them.
type (
	relay     struct{ Before, Middle, After text }
	raw       struct{ JSON json.RawMessage }
	rawSequel raw
)

func (m relay) Apply(t *actor.Turn[sack]) error {
	q := raw{json.RawMessage(m.Before.String() + m.Middle.String() + m.After.String())}
	actor.Ask(t, t.Key(), q, time.Hour, rawSequel(q))
	return nil
}

func (m raw) Answer(*actor.Turn[sack]) (json.RawMessage, error) { return m.JSON, nil }

func (rawSequel) Resume(*actor.Turn[sack], json.RawMessage, error) error { return nil }

// seed is a few bytes on the disk, and any number as JSON.
type (
	seed struct{ Size int }
	grow struct{ Size int }
)

// swollen stands for a later program, which shows the same seeds at greater length.
var swollen atomic.Bool

func init() { actor.ByMethods[seed]("size") }

func (s seed) MarshalJSON() ([]byte, error) {
	if swollen.Load() {
		s.Size *= limits.Frame
	}
	return json.Marshal(strings.Repeat("x", s.Size))
}

func (s seed) MarshalBinary() ([]byte, error) { return fmt.Append(nil, s.Size), nil }

func (s *seed) UnmarshalBinary(data []byte) error {
	_, err := fmt.Sscan(string(data), &s.Size)
	return err
}

func (m grow) Apply(t *actor.Turn[seed]) error { t.State.Size = m.Size; return nil }

var types = []actor.Definition{
	actor.Define("sack",
		actor.On[fill]("fill"), actor.OnQuestion[echo]("echo"), actor.On[refuse]("refuse"), actor.OnQuestion[question]("question"),
		actor.On[fail]("fail"), actor.On[provoke]("provoke"), actor.OnAnswer[heard]("heard"),
		actor.On[arm]("arm"), actor.On[disarm]("disarm"), actor.On[end]("end"),
		actor.On[relay]("relay"), actor.OnQuestion[raw]("raw"), actor.OnAnswer[rawSequel]("raw_sequel")),
	actor.Define("seed", actor.On[grow]("grow")),
}

func isCut(reason string) bool {
	return len(reason) <= limits.Reason && len(reason) > limits.Reason/2 && utf8.ValidString(reason) && strings.HasSuffix(reason, " [cut]")
}

// found starts three nodes with one shard, so that every actor is every other's neighbour.
func found(c *memcluster.Cluster) { foundWith(c, node.MinMemory) }

func foundWith(c *memcluster.Cluster, memory int64) {
	services, err := actor.Services(naysayer.Provide(func(_ context.Context, _ string, why text) (string, error) {
		return "", &actor.Refusal{Reason: why.String()}
	}, actor.Limits{}))
	c.Must(err)
	for range 3 {
		n := c.Add()
		n.Config.Services, n.Config.Memory = services, memory
	}
	c.Found(3, `"shards": 1`)
}

func get[T any](t *testing.T, n *memcluster.Node, path string) (document T) {
	t.Helper()
	status, body := n.Get(path)
	if status != http.StatusOK || !utf8.ValidString(body) || json.Unmarshal([]byte(body), &document) != nil {
		t.Fatalf("%s on %s: %d %.300s", path, n.Config.Name, status, body)
	}
	return document
}

// post makes one request, where a client would make several.
func post(c *memcluster.Cluster, n *memcluster.Node, path string, body, answer any) {
	data, err := json.Marshal(body)
	c.Must(err)
	request, err := http.NewRequest(http.MethodPost, n.URL+path, strings.NewReader(string(data)))
	c.Must(err)
	request.Header.Set(api.HeaderID, "once")
	response, err := c.HTTP.Do(request)
	c.Must(err)
	defer response.Body.Close()
	c.Must(json.NewDecoder(response.Body).Decode(answer))
}

// soon gives up on a shard that has stopped.
func soon(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func TestLongRefusalIsCutAndStaysARefusal(t *testing.T) {
	store, _ := backup.OpenStore(t.TempDir())
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		found(c)
		reasons := map[key]text{
			"long":    repeat("€", limits.Frame/3+1),
			"invalid": repeat("\xff\x00", limits.Reason),
		}
		refusals := func() {
			for to, why := range reasons {
				err := client.Send(soon(t), c.Client, "no", to, refuse{Why: why})
				if e, ok := errors.AsType[*client.Error](err); !ok || e.Status != http.StatusUnprocessableEntity || !isCut(e.Detail) {
					t.Fatalf("%s: %.200v", to, err)
				}
			}
		}
		refusals()
		for to, why := range reasons {
			c.Must(client.Send(soon(t), c.Client, "provoke", to, provoke{why}))
		}
		time.Sleep(10 * time.Second)

		c.ReplaceByBackup(store)
		refusals() // the same answers again
		for _, n := range c.Nodes {
			for to := range reasons {
				if got := get[struct{ State sack }](t, n, "/v1/actors/sack/"+string(to)).State.Heard; got != "nono" {
					t.Errorf("%s's sequels heard %q", to, got)
				}
				cut := 0
				for _, turn := range get[api.History](t, n, "/v1/actors/sack/"+string(to)+"/history").Turns {
					if turn.Outcome == api.Refused && isCut(turn.Reason) {
						cut++
					}
				}
				if cut != 4 {
					t.Errorf("%s's history has %d cut refusals", to, cut)
				}
			}
			if listed := get[api.StuckList](t, n, "/v1/refused").Messages; len(listed) != 6 {
				t.Errorf("%d refusals are listed", len(listed))
			}
		}
	})
}

func TestLongPanicIsToldThroughEveryNode(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		found(c)
		for _, n := range c.Nodes {
			var e api.Error
			if post(c, n, "/v1/actors/sack/s/fail", fail{repeat("x", limits.Frame)}, &e); e.Code != api.CodeHandlerFailed || !isCut(e.Detail) {
				t.Errorf("%s: %.200v", n.Config.Name, &e)
			}
		}
	})
}

func TestLargestTurnsAreCopiedSplitBackedUpAndRead(t *testing.T) {
	store, _ := backup.OpenStore(t.TempDir())
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)                      // with the usual 8 shards, which split as the cluster grows
		const most = limits.Output - 32 // which leaves room for the JSON around it
		stater, replier := key(strings.Repeat("s", limits.Key)), key(strings.Repeat("r", limits.Key))
		id := strings.Repeat("i", limits.ID)
		check := func() {
			t.Helper()
			c.Must(client.Send(soon(t), c.Client, id, stater, fill{repeat("x", most), strings.Repeat("p", limits.Body-64)}))
			reply, err := client.Ask(soon(t), c.Client, id, replier, echo{repeat("x", most)})
			c.Must(err)
			for _, n := range c.Nodes {
				read := get[struct {
					Position int
					State    sack
				}](t, n, "/v1/actors/sack/"+string(stater))
				if read.Position != 1 || len(read.State.Filling) != most || len(reply) != most {
					t.Fatalf("a state of %d bytes at position %d, and a reply of %d", len(read.State.Filling), read.Position, len(reply))
				}
			}
		}
		check()
		var e api.Error
		if post(c, c.Nodes[0], "/v1/actors/sack/s/fill", fill{With: repeat("x", limits.Output)}, &e); e.Code != api.CodeHandlerFailed {
			t.Errorf("a state past the limit: %v", &e)
		}

		// Newcomers make every shard split, and are sent snapshots.
		for range 3 {
			c.Add().Start()
		}
		time.Sleep(3 * time.Minute)
		view := get[api.Cluster](t, c.Nodes[0], "/v1/cluster")
		if view.Shards.Total < 16 || view.Shards.Moving > 0 || view.Nodes[5].Replicas == 0 {
			t.Fatalf("the cluster has not spread: %+v", view)
		}
		check()
		c.ReplaceByBackup(store)
		check()
	})
}

func TestPageOfHistoryIsMeasuredAsItIsShown(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		found(c)
		// As stored, these come to just under a page.
		no := refuse{repeat("\x00", limits.Reason), strings.Repeat("p", limits.HistoryFull/limits.PageItems-limits.Reason-256)}
		for i := range limits.PageItems {
			_ = client.Send(soon(t), c.Client, fmt.Sprint(i), key("s"), no) // the history will tell
		}
		for from := 1; from <= limits.PageItems; {
			status, page := c.Nodes[from%3].Get(fmt.Sprint("/v1/actors/sack/s/history?from=", from))
			turns := strings.Count(page, `"position"`)
			if status != http.StatusOK || turns == 0 || len(page) > limits.HistoryFull+limits.Shown {
				t.Fatalf("from %d: %d, with %d turns in %d bytes", from, status, turns, len(page))
			}
			from += turns
		}
	})
}

func TestWhatActorsTellEachOtherCanBeShownOrIsNotSaved(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		found(c)
		quote := repeat(`"`, 1)
		for to, m := range map[key]relay{
			"largest": {quote, repeat("x", limits.Body-16), quote},
			"invalid": {quote, repeat("\xff", 1), quote},
			"deep":    {repeat("[", 9998), repeat("1", 1), repeat("]", 9998)}, // encoding/json stops at 10,000
		} {
			var e api.Error
			post(c, c.Nodes[0], "/v1/actors/sack/"+string(to)+"/relay", m, &e)
			time.Sleep(time.Second)
			turns := get[api.History](t, c.Nodes[0], "/v1/actors/sack/"+string(to)+"/history").Turns
			if e.Code != "" && to != "largest" {
				continue
			} else if len(turns) != 3 {
				t.Fatalf("%s: %d turns, after %v", to, len(turns), &e)
			}
			for _, err := range c.Client.Watch(soon(t), "sack", string(to), 3) {
				c.Must(err)
				break
			}
		}
	})
}

func TestBatchGetsItsRepliesInSeveralResponses(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		foundWith(c, 2<<30) // with less, the limit on memory would come before the one under test
		const size, count = limits.Output / 2, 2*limits.Answer/limits.Output + 2
		body, _ := json.Marshal(echo{repeat("x", size-2)}) // a plain struct
		var sends []api.Send
		for i := range count {
			sends = append(sends, api.Send{Type: "sack", Key: "s", Message: "echo", ID: fmt.Sprint(i), Body: body})
		}
		for _, want := range []int{2, 0} {
			var answer struct{ Results []struct{ Status int } }
			post(c, c.Nodes[0], "/v1/batch", map[string]any{"sends": sends}, &answer)
			var again []api.Send
			for i, r := range answer.Results {
				if r.Status != http.StatusOK {
					again = append(again, sends[i])
				}
			}
			if len(answer.Results) != len(sends) || len(again) != want {
				t.Fatalf("got %v, and want %d left out", answer, want)
			}
			sends = again
		}
		if turns := get[api.State](t, c.Nodes[0], "/v1/actors/sack/s").Position; turns != count {
			t.Errorf("%d turns", turns)
		}
	})
}

func TestBatchGetsAllItsRepliesInTheEndWithTheLeastMemory(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		found(c)
		const size, count = limits.Output / 2, 2*limits.Answer/limits.Output + 2
		body, _ := json.Marshal(echo{repeat("x", size-2)})
		var sends []api.Send
		for i := range count {
			sends = append(sends, api.Send{Type: "sack", Key: "s", Message: "echo", ID: fmt.Sprint(i), Body: body})
		}
		for len(sends) > 0 {
			var answer struct{ Results []struct{ Status int } }
			post(c, c.Nodes[0], "/v1/batch", map[string]any{"sends": sends}, &answer)
			var again []api.Send
			for i, r := range answer.Results {
				if r.Status != http.StatusOK {
					again = append(again, sends[i])
				}
			}
			if len(answer.Results) != len(sends) || len(again) == len(sends) {
				t.Fatalf("%d sends made no progress: %v", len(sends), answer)
			}
			sends = again
		}
		if turns := get[api.State](t, c.Nodes[0], "/v1/actors/sack/s").Position; turns != count {
			t.Errorf("%d turns", turns)
		}
	})
}

func TestEndWithTooManyTimersFailsUntilSomeAreCancelled(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		found(c)
		for from := 0; from < 12_000; from += 2000 {
			c.Must(client.Send(soon(t), c.Client, fmt.Sprint(from), key("s"), arm{from, from + 2000}))
		}
		var e api.Error
		if post(c, c.Nodes[0], "/v1/actors/sack/s/end", end{}, &e); !strings.Contains(e.Detail, "12000 timers") {
			t.Fatalf("got %v", &e)
		}
		c.Must(client.Send(soon(t), c.Client, "disarm", key("s"), disarm{0, 1100}))
		c.Must(client.Send(soon(t), c.Client, "end", key("s"), end{}))
		if left := get[api.Pending](t, c.Nodes[0], "/v1/actors/sack/s/pending").Timers; len(left) > 0 {
			t.Errorf("%d timers are left", len(left))
		}
	})
}

func TestStateTooLargeToShowIsAnErrorOnEveryNode(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		found(c)
		swollen.Store(false)
		c.Must(client.Send(soon(t), c.Client, "grow", actor.Key[seed]("s"), grow{1}))
		var e api.Error
		if post(c, c.Nodes[0], "/v1/actors/seed/s/grow", grow{limits.Frame}, &e); e.Code != api.CodeHandlerFailed {
			t.Errorf("a state that could not be shown: %v", &e)
		}
		swollen.Store(true)
		for _, n := range c.Nodes {
			if status, body := n.Get("/v1/actors/seed/s"); status != http.StatusInternalServerError || !strings.Contains(body, "over the limit") {
				t.Errorf("%s: %d %.200s", n.Config.Name, status, body)
			}
		}
	})
}
