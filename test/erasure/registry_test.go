// Package erasure_test erases actors on whole nodes, and then looks for their data in every answer and every file.
package erasure_test

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// secret is text that compression leaves as it is, the first time that it meets it in a block.
func secret(place string) string {
	sum := sha256.Sum256([]byte(place))
	return base32.StdEncoding.EncodeToString(sum[:25])
}

var places = []string{"state", "index", "body", "reply", "item", "item's key", "timer", "timer's name", "reason", "parked", "request", "sequel", "receipt"}

func secretsIn(text string) []string {
	return slices.DeleteFunc(slices.Clone(places), func(place string) bool {
		s := secret(place) // either half will do, since a sector's header may lie within it
		return !strings.Contains(text, s[:len(s)/2]) && !strings.Contains(text, s[len(s)/2:])
	})
}

const (
	notes  actor.Collection[person, string, string] = "notes"
	office actor.Service[string, string]            = "office"
)

type person struct {
	Name    string `json:"name"`
	Sequels int    `json:"sequels"`
}

// tell has a person do what its fields say.
type tell struct {
	Note    string `json:"note,omitempty"`
	Name    string `json:"name,omitempty"`
	Confide bool   `json:"confide,omitempty"` // a secret in each of its rows
	Pester  string `json:"pester,omitempty"`  // that person, with mail that is refused, then parked, and then sound
	Timers  int    `json:"timers,omitempty"`
	Call    bool   `json:"call,omitempty"`
	End     bool   `json:"end,omitempty"`
	Erase   bool   `json:"erase,omitempty"`
	Refuse  bool   `json:"refuse,omitempty"`
	Panic   bool   `json:"panic,omitempty"`

	Blurt     time.Duration `json:"blurt,omitempty"`     // its name, in a panic after so long
	JamsUntil time.Time     `json:"jams_until,omitzero"` // it makes a call whose sequel panics until then, and after that erases
}

func (m tell) Answer(t *actor.Turn[person]) (string, error) {
	if m.Name != "" {
		t.State.Name = m.Name
	}
	if m.Confide {
		t.State.Name = secret("state")
		notes.Put(t, secret("item's key"), secret("item"))
		t.SetTimer(secret("timer's name"), time.Hour, mail{tell{Name: secret("timer")}})
	}
	if to := actor.Key[person](m.Pester); to != "" {
		actor.Send(t, to, mail{tell{Refuse: true}})
		actor.Send(t, to, mail{tell{Panic: true, Note: secret("parked")}})
		actor.Send(t, to, mail{tell{Note: "behind"}})
	}
	for i := range m.Timers {
		t.SetTimer(strings.Repeat("x", 100)+m.Note+string(rune(0x10000+i)), time.Hour, mail{})
	}
	if m.Call && len(m.Note) > 1000 {
		actor.Call(t, office, "", filed{Unread: secret("sequel") + m.Note})
	} else if m.Call {
		actor.Call(t, office, secret("request"), filed{Note: secret("sequel")})
	}
	if !m.JamsUntil.IsZero() {
		actor.Call(t, office, "", filed{JamsUntil: m.JamsUntil})
	}
	if time.Sleep(m.Blurt); m.Blurt > 0 {
		panic(t.State.Name)
	}
	if m.Erase {
		t.Erase()
	} else if m.End {
		t.End()
	}
	if m.Panic {
		panic("as told")
	} else if m.Refuse {
		return "", errors.New(secret("reason"))
	} else if m.Confide {
		return secret("reply"), nil
	}
	return "ok", nil
}

type mail struct{ Tell tell }

func (m mail) Apply(t *actor.Turn[person]) error {
	_, err := m.Tell.Answer(t)
	return err
}

type filed struct {
	Note   string
	Unread string `json:",omitempty"`

	JamsUntil time.Time `json:",omitzero"`
}

func (m filed) Resume(t *actor.Turn[person], _ string, _ error) error {
	if t.Now().Before(m.JamsUntil) {
		panic("as told")
	} else if !m.JamsUntil.IsZero() {
		t.Erase()
	}
	t.State.Name, t.State.Sequels = m.Note, t.State.Sequels+1
	return nil
}

func people(more ...actor.Part[person]) actor.Definition {
	return actor.Define("person", append(more, actor.Feed[person](), actor.Holds(notes),
		actor.Index("confided", 1, func(p person) (string, bool) { return secret("index"), p.Name == secret("state") }),
		actor.OnQuestion[tell]("tell"), actor.On[mail]("mail", actor.Internal), actor.OnAnswer[filed]("filed"))...)
}

// registry is three nodes and the office that they call.
type registry struct {
	*memcluster.Cluster
	t      *testing.T
	closed atomic.Bool   // the office
	filed  sync.Map      // its requests, by key
	doubt  time.Duration // that each request says it has been in
	header http.Header   // more for each request
}

// shortRetention is that of a cluster whose people have more to their definition.
const shortRetention = 140 * time.Second

func inRegistry(t *testing.T, story func(*registry), more ...actor.Part[person]) {
	inRegistryAt(t, journal.Version, story, more...)
}

func inRegistryAt(t *testing.T, clusterVersion uint32, story func(*registry), more ...actor.Part[person]) {
	memcluster.Run(t, []actor.Definition{people(more...), freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		r := &registry{Cluster: c, t: t}
		services, err := actor.Services(office.Provide(func(_ context.Context, key, request string) (string, error) {
			if r.closed.Load() {
				return "", errors.New("closed")
			}
			r.filed.Store(key, request)
			return secret("receipt"), nil
		}, actor.Limits{}))
		c.Must(err)
		for range 3 {
			n := c.Add()
			n.Config.Services, n.Config.ClusterVersion = services, clusterVersion
		}
		settings := []string{`"shards": 1`}
		if len(more) > 0 {
			settings = append(settings, fmt.Sprint(`"retention_ms": `, shortRetention.Milliseconds()))
		}
		c.Found(3, settings...)
		story(r)
	})
}

const ann = "/v1/actors/person/ann"

func (r *registry) do(method, path, id string, body any) (status int, answer string) {
	r.t.Helper()
	var data []byte
	if body != nil {
		data, _ = json.Marshal(body)
	}
	request, _ := http.NewRequest(method, r.Nodes[0].URL+path, strings.NewReader(string(data)))
	if id != "" {
		request.Header.Set(api.HeaderID, id)
	}
	maps.Copy(request.Header, r.header)
	if r.doubt > 0 {
		request.Header.Set(api.HeaderDoubt, strconv.Itoa(int(r.doubt.Seconds())))
	}
	response, err := r.HTTP.Do(request)
	r.Must(err)
	defer response.Body.Close()
	data, err = io.ReadAll(response.Body)
	r.Must(err)
	return response.StatusCode, string(data)
}

func (r *registry) want(status int, method, path, id string, body any) string {
	r.t.Helper()
	got, answer := r.do(method, path, id, body)
	if got != status {
		r.t.Fatalf("%s %s: want %d, got %d: %s", method, path, status, got, answer)
	}
	return answer
}

func (r *registry) tell(id string, m tell) string {
	r.t.Helper()
	return r.want(http.StatusOK, http.MethodPost, ann+"/tell", id, m)
}

func (r *registry) erase(id string) {
	r.t.Helper()
	r.want(http.StatusNoContent, http.MethodDelete, ann, id, nil)
}

func get[T any](r *registry, path string) (document T) {
	r.t.Helper()
	r.Must(json.Unmarshal([]byte(r.want(http.StatusOK, http.MethodGet, path, "", nil)), &document))
	return document
}

func (r *registry) wantState(position int, state person) {
	r.t.Helper()
	type read struct {
		Position int
		State    person
	}
	if got := get[read](r, ann); got != (read{position, state}) {
		r.t.Fatalf("want %+v at %d, got %+v", state, position, got)
	}
}

var confided, refused = tell{Confide: true, Call: true, Note: secret("body")}, tell{Refuse: true}

// confide puts a secret in each place, in three turns. Ann's call stays pending.
func (r *registry) confide() {
	r.closed.Store(true)
	r.tell("confided", confided)
	r.want(http.StatusUnprocessableEntity, http.MethodPost, ann+"/tell", "refused", refused)
	r.want(http.StatusOK, http.MethodPost, "/v1/actors/person/bob/tell", "1", tell{Pester: "ann"})
	time.Sleep(time.Minute)
}

// secretsInAnswers asks every question whose answer could show one.
func (r *registry) secretsInAnswers() []string {
	r.t.Helper()
	all := r.tell("confided", confided) + r.want(http.StatusUnprocessableEntity, http.MethodPost, ann+"/tell", "refused", refused)
	for _, path := range []string{ann, ann + "/history", ann + "/pending", ann + "/collections/notes", "/v1/refused", "/v1/calls", "/v1/actors/person"} {
		all += r.want(http.StatusOK, http.MethodGet, path, "", nil)
	}
	for _, parked := range get[api.StuckList](r, "/v1/parked").Messages {
		all += r.want(http.StatusOK, http.MethodGet, "/v1/parked/message?actor=person/ann&id="+parked.ID, "", nil)
	}
	if strings.Contains(r.want(http.StatusOK, http.MethodGet, "/v1/indexes/person/confided?eq="+secret("index"), "", nil), `"ann"`) {
		all += secret("index")
	}
	for _, start := range []string{"oldest", "copy"} {
		all += r.want(http.StatusOK, http.MethodPost, "/v1/feed", "", map[string]any{"types": []string{"person"}, "states": true, "start": start})
	}
	return secretsIn(all)
}

// secretsInFiles searches every file in a folder, and says where it found what.
func (r *registry) secretsInFiles(n *memcluster.Node, dir string, found map[string]string) map[string]string {
	names, err := n.FS.List(dir)
	r.Must(err)
	for _, name := range names {
		path := n.FS.PathJoin(dir, name)
		if info, err := n.FS.Stat(path); err == nil && info.IsDir() {
			r.secretsInFiles(n, path, found)
		} else if f, err := n.FS.Open(path); err == nil {
			data, err := io.ReadAll(f)
			r.Must(errors.Join(err, f.Close()))
			for _, place := range secretsIn(string(data)) {
				found[place] = path
			}
		}
	}
	return found
}
