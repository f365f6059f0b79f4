package memcluster_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

type eventCount struct{ Events int }

// event is a client's message that carries a V. Its reply counts the events.
type event[V any] struct {
	Is     V
	Refuse bool `json:",omitzero"`
}

func (m event[V]) Answer(t *actor.Turn[eventCount]) (int, error) {
	if t.State.Events++; m.Refuse {
		return 0, errors.New("no such shipment")
	}
	return t.State.Events, nil
}

type otherEvent[V any] event[V]

func (otherEvent[V]) Apply(*actor.Turn[eventCount]) error { return nil }

func events[V any](options ...actor.Option) actor.Definition {
	return actor.Define("box", actor.OnQuestion[event[V]]("event", options...), actor.On[otherEvent[V]]("other"))
}

// onlyEvents lacks the other message, which then needs no conversion.
func onlyEvents[V any](options ...actor.Option) actor.Definition {
	return actor.Define("box", actor.OnQuestion[event[V]]("event", options...))
}

// salted is stored in a form that is never the same twice.
type salted struct{ Text string }

func (s salted) MarshalJSON() ([]byte, error) { return json.Marshal([]string{s.Text, rand.Text()}) }

func (s *salted) UnmarshalJSON(data []byte) error {
	var parts [2]string
	err := json.Unmarshal(data, &parts)
	s.Text = parts[0]
	return err
}

// stamped is stored in a form that stays the same for minutes.
type stamped struct{ Text string }

func (s stamped) MarshalJSON() ([]byte, error) {
	return json.Marshal([]string{s.Text, time.Now().Truncate(3 * time.Minute).String()})
}

func (s *stamped) UnmarshalJSON(data []byte) error { return (*salted)(s).UnmarshalJSON(data) }

// saltedWord needs no declaration, as an encrypted string does not.
type saltedWord string

func (s saltedWord) MarshalJSON() ([]byte, error) { return salted{string(s)}.MarshalJSON() }

func (s *saltedWord) UnmarshalJSON(data []byte) error {
	var read salted
	err := read.UnmarshalJSON(data)
	*s = saltedWord(read.Text)
	return err
}

func init() {
	actor.ByMethods[salted]("salted-1")
	actor.ByMethods[stamped]("stamped-1")
}

const firstAnswer api.Code = "the first answer"

func TestRedeliveries(t *testing.T) {
	type (
		Extra  struct{ Port string }
		gained struct {
			Note string
			*Extra
			Cents float64
			Exact json.Number
			When  time.Time
		}
		dropped struct {
			Cents int
			Note  actor.Dropped `json:",omitzero"`
		}
		withLevel struct {
			Cents int
			Level slog.Level
		}
		unstored struct {
			Cents int
			Hint  string `store:"-"`
		}
	)
	renamed := onlyEvents[asAmount](actor.Convert(func(m event[inCents]) (event[asAmount], error) {
		return event[asAmount]{asAmount{m.Is.Cents}, m.Refuse}, nil
	}))
	narrowed := onlyEvents[inCents](actor.Convert(func(m event[withNote]) (event[inCents], error) { return event[inCents]{Is: inCents{m.Is.Cents}}, nil }))
	const reused, unverified = api.CodeIDReused, api.CodeIDUnverified
	type again struct {
		value        string
		soon, always api.Code // within the retention, and after it
	}
	for name, c := range map[string]struct {
		releases []actor.Definition // the first message is sent under the last but one, if there are several
		first    string
		again    []again
	}{
		"raw JSON": {[]actor.Definition{events[json.RawMessage]()}, `{"a":1,"b":{"c":"é","d":[1,2]}}`, []again{
			{`{"b": {"d":[1,2], "c":"\u00e9"}, "a":1}`, firstAnswer, firstAnswer},
			{`{"a":1,"b":{"c":"é","d":[2,1]}}`, reused, reused},
			{`{"a":1,"b":{"c":"é","d":[1,2]},"e":0}`, reused, reused},
		}},
		"one release": {[]actor.Definition{events[withNote]()}, `{"Cents":900,"Note":0}`, []again{
			{`{"cents":900}`, firstAnswer, firstAnswer},
			{`{"Note":900}`, reused, reused},
			{`{"Cents":900.0}`, unverified, unverified},
			{`{"Cents":"900"}`, unverified, unverified},
			{`{"Cents":"x"}`, unverified, unverified},
		}},
		"new fields": {[]actor.Definition{events[inCents](), events[gained]()}, `{"Cents":900}`, []again{
			{`{"Note":"","Port":"","Cents":900.0,"Exact":0,"When":"0001-01-01T00:00:00Z"}`, firstAnswer, firstAnswer},
			{`{"Note":"","Cents":901}`, reused, reused},
			{`{"Note":"more","Cents":900}`, reused, reused},
		}},
		"a rename": {[]actor.Definition{events[inCents](), renamed}, `{"Cents":900}`, []again{
			{`{"Amount":900}`, firstAnswer, unverified},
			{`{"Amount":901}`, reused, unverified},
			{`{"cents":900}`, firstAnswer, firstAnswer},
			{`{"Cents":901}`, reused, reused},
		}},
		"a dropped field": {[]actor.Definition{events[withNote](), events[dropped]()}, `{"Cents":900,"Note":1}`, []again{
			{`{"Cents":900}`, firstAnswer, unverified},
			{`{"Cents":901}`, reused, unverified},
		}},
		"a field that a Convert drops": {[]actor.Definition{events[withNote](), narrowed}, `{"Cents":900,"Note":1}`, []again{
			{`{"Cents":900}`, firstAnswer, unverified},
			{`{"Note":1,"Cents":900}`, firstAnswer, firstAnswer},
		}},
		"a rollback": {[]actor.Definition{events[inCents](), events[withNote](), events[inCents]()}, `{"Cents":900,"Note":0}`, []again{
			{`{"Cents":900}`, firstAnswer, firstAnswer},
			{`{"Note":0,"Cents":900}`, unverified, unverified},
		}},
		"a retired message": {[]actor.Definition{events[inCents](), actor.Define[eventCount]("box")}, `{"Cents":900}`, []again{
			{`{"cents":900}`, unverified, unverified},
		}},
		"a field that is not stored": {[]actor.Definition{events[unstored]()}, `{"Cents":900}`, []again{
			{`{"Cents":900,"Hint":""}`, firstAnswer, firstAnswer},
			{`{"Cents":900,"Hint":"x"}`, unverified, unverified},
		}},
		"a form that varies": {[]actor.Definition{events[salted]()}, `["a","1"]`, []again{
			{`["a","2"]`, unverified, unverified},
		}},
		"a form that varies now and then": {[]actor.Definition{events[stamped]()}, `["a","1"]`, []again{
			{`["a","2"]`, firstAnswer, unverified},
		}},
		"a word that varies": {[]actor.Definition{events[saltedWord]()}, `["a","1"]`, []again{
			{`["a","2"]`, unverified, unverified},
		}},
		"a name that an enum lacks": {[]actor.Definition{events[withLevel]()}, `{"Level":"WARN"}`, []again{
			{`{"Level":"ERROR"}`, reused, reused},
			{`{"Level":"FATAL"}`, unverified, unverified},
		}},
		"a new enum": {[]actor.Definition{events[inCents](), events[withLevel]()}, `{"Cents":900}`, []again{
			{`{"Cents":900,"Level":"INFO"}`, firstAnswer, unverified},
			{`{"Cents":900,"Level":"WARN"}`, reused, unverified},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, c.releases[:1], func(t *testing.T, cluster *memcluster.Cluster) {
				cluster.Found(1, `"shards": 1`, `"retention_ms": 70000`)
				n := cluster.Nodes[0]
				send := func(message, value string) (client.Ack, error) {
					return cluster.Client.Send(t.Context(), client.Message{Type: "box", Key: "b", Name: message, ID: "e", Body: []byte(`{"Is":` + value + `}`)})
				}
				for i, release := range c.releases {
					if i > 0 {
						cluster.Must(n.Stop())
						n.Config.Types = must.Get(actor.Registry(release))
						n.Start()
						time.Sleep(5 * time.Second)
					}
					if i == max(len(c.releases)-2, 0) {
						must.Get(send("event", c.first))
					}
				}
				for _, late := range []bool{false, true} {
					for _, a := range append(c.again, again{c.first, firstAnswer, firstAnswer}) {
						want := map[bool]api.Code{false: a.soon, true: a.always}[late]
						ack, err := send("event", a.value)
						problem, _ := errors.AsType[*client.Error](err)
						switch {
						case want == firstAnswer && err == nil && ack.Duplicate && ack.Position == 1 && string(ack.Reply) == "1":
						case want == reused && api.HasCode(err, want) && problem.First == nil:
						case want == unverified && api.HasCode(err, want) && problem.First.Position == 1 && problem.First.Token > 0 && string(problem.First.Reply) == "1":
						default:
							t.Errorf("%s (after the retention: %t) gets %+v, %v; want %s", a.value, late, ack, err, want)
						}
					}
					if _, err := send("other", c.first); n.Config.Types["box"].Handlers["other"] != nil && !api.HasCode(err, reused) {
						t.Errorf("another message gets %v", err)
					}
					time.Sleep(4 * time.Minute)
				}
				if _, body := n.Get("/v1/actors/box/b"); !strings.Contains(body, `"position":1,`) {
					t.Errorf("the actor is %s", body)
				}
			})
		})
	}
}

// The first answer crosses from the host to any node, alone or in a batch, and to a client that knows no such code.
func TestUnverifiedIDShowsItsRefusalToEveryClient(t *testing.T) {
	memcluster.Run(t, []actor.Definition{events[salted]()}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		post := func(n *memcluster.Node, path, body string, headers ...string) string {
			request := must.Get(http.NewRequest(http.MethodPost, n.URL+path, strings.NewReader(body)))
			for i := 0; i < len(headers); i += 2 {
				request.Header.Set(headers[i], headers[i+1])
			}
			response := must.Get(c.HTTP.Do(request))
			defer response.Body.Close()
			return string(must.Get(io.ReadAll(response.Body)))
		}
		const path, again = "/v1/actors/box/b/event", `{"Refuse":true,"Is":["a","2"]}`
		post(c.Nodes[0], path, `{"Is":["a","1"],"Refuse":true}`, api.HeaderID, "e")
		for _, n := range c.Nodes {
			for answer, code := range map[string]api.Code{
				post(n, path, again, api.HeaderID, "e"):                                                                               api.CodeIDUnverified,
				post(n, path, again, api.HeaderID, "e", api.HeaderEcho, "1"):                                                          api.CodeIDReused,
				post(n, "/v1/batch", fmt.Sprintf(`{"sends":[{"type":"box","key":"b","message":"event","id":"e","body":%s}]}`, again)): api.CodeIDUnverified,
			} {
				if !strings.Contains(answer, fmt.Sprintf(`"status":409,"code":%q`, code)) || !strings.Contains(answer, `"refused":true,"reason":"no such shipment"}`) {
					t.Errorf("%s answers %s, want %s", n.Config.Name, answer, code)
				}
			}
		}
	})
}

type (
	till      struct{ Cents int }
	spareTill struct{ Cents int }
	tillEntry struct{ Cents int }
	tillDebit struct{ Cents int }
	tillSpare struct{ Cents int }
)

func (m tillEntry) Answer(t *actor.Turn[till]) (int, error) {
	t.State.Cents += m.Cents
	return t.State.Cents, nil
}

func (m tillDebit) Apply(t *actor.Turn[till]) error {
	t.State.Cents -= m.Cents
	return nil
}

func (tillSpare) Apply(*actor.Turn[spareTill]) error { return nil }

// A release removes a message and a type, and takes another message from actors only. Retries get their
// first answers from every mix of releases, and once it is rolled out new ids are rejected.
func TestBugRetryOfRetiredMessage(t *testing.T) {
	before := []actor.Definition{
		actor.Define("till", actor.OnQuestion[tillEntry]("pay"), actor.On[tillDebit]("refund")),
		actor.Define("spare", actor.On[tillSpare]("pay")),
	}
	memcluster.Run(t, before, func(t *testing.T, c *memcluster.Cluster) {
		after, err := actor.Registry(actor.Define("till", actor.On[tillDebit]("refund", actor.Internal)))
		c.Must(err)
		c.Found(3)
		sent := []struct {
			typ, name, reply string
			rejection        api.Code
		}{
			{"till", "pay", "900", api.CodeUnknownMessage},
			{"till", "refund", "null", api.CodeForbidden},
			{"spare", "pay", "null", api.CodeUnknownType},
		}
		const body = `{"Cents":900}`
		retry := func(when string, duplicate bool) {
			for _, s := range sent {
				for _, key := range []string{"a", "b", "c", "d"} {
					m := client.Message{Type: s.typ, Key: key, Name: s.name, ID: s.name, Body: []byte(body)}
					if ack, err := c.Client.Send(t.Context(), m); err != nil || ack.Duplicate != duplicate || string(ack.Reply) != s.reply {
						t.Errorf("%s, %s/%s %s got %+v, %v", when, s.typ, key, s.name, ack, err)
					}
					for _, n := range c.Nodes {
						if status := sendAlone(t, c, n, m); status != 200 {
							t.Errorf("%s, %s/%s %s got %d from %s", when, s.typ, key, s.name, status, n.URL)
						}
					}
				}
			}
		}
		retry("at first", false)
		for _, n := range c.Nodes {
			c.Must(n.Stop())
			n.Config.Types = after
			n.Start()
			time.Sleep(10 * time.Second)
			retry("once "+n.URL+" is upgraded", true)
		}

		for _, s := range sent {
			for id, body := range map[string]string{"new": body, s.name: `{"Cents":1}`} {
				m := client.Message{Type: s.typ, Key: "a", Name: s.name, ID: id, Body: []byte(body)}
				want := s.rejection
				if id == s.name { // without the message's type, other bytes may be the same event
					want = api.CodeIDUnverified
				}
				if _, err := c.Client.Send(t.Context(), m); !api.HasCode(err, want) {
					t.Errorf("%s %s with the id %q and %s got %v", s.typ, s.name, id, body, err)
				}
			}
		}
		if state, err := c.Client.Read(t.Context(), "till", "a"); err != nil || state.Position != 2 {
			t.Errorf("the till is at %d: %v", state.Position, err)
		}
	})
}

func sendAlone(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, m client.Message) (status int) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, n.URL+"/v1/actors/"+m.Type+"/"+m.Key+"/"+m.Name, bytes.NewReader(m.Body))
	c.Must(err)
	request.Header.Set(api.HeaderID, m.ID)
	response, err := c.HTTP.Do(request)
	c.Must(err)
	response.Body.Close()
	return response.StatusCode
}

func TestBugMisspeltMessageIsNeverInDoubt(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("till", actor.On[tillDebit]("refund"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 3`)
		c.Net.Freeze(c.Nodes[2].IP)
		defer c.Net.Thaw(c.Nodes[2].IP)
		var sends sync.WaitGroup
		var unsettled atomic.Int32
		for key := range 30 {
			sends.Go(func() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprint(c.Nodes[0].URL, "/v1/actors/till/", key, "/refnud"), strings.NewReader("{}"))
				request.Header.Set(api.HeaderID, "1")
				request.Header.Set(api.HeaderTimeout, "500")
				response, err := c.HTTP.Do(request)
				if err != nil {
					t.Error(err)
					return
				}
				if response.Body.Close(); response.StatusCode == http.StatusTooManyRequests {
					unsettled.Add(1)
				} else if response.StatusCode != http.StatusNotFound {
					t.Errorf("a message that nobody has applied, or will, got %d", response.StatusCode)
				}
			})
		}
		if sends.Wait(); unsettled.Load() == 0 {
			t.Error("no send had to wait for the paused host")
		}
	})
}

func TestBugAskingWhereAWatchStartsTakesNoPlace(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("till", actor.On[tillDebit]("refund"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1)
		sendAlone(t, c, c.Nodes[0], client.Message{Type: "till", Key: "a", Name: "refund", ID: "1", Body: []byte("{}")})
		c.HTTP.Timeout = time.Minute // a watch would never end
		if status, body := c.Nodes[0].Get("/v1/actors/till/a/watch?peek=true"); status != http.StatusOK || body != "id: 1\n\n" {
			t.Errorf("got %d %q", status, body)
		}
	})
}
