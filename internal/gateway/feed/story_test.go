package feed_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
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

// box counts its turns, so its state shows which position it is as of.
type box struct {
	Turns   uint64 `json:"turns"`
	Filling string `json:"filling,omitempty"`
}

type put struct {
	Filling int  `json:"filling,omitempty"`
	End     bool `json:"end,omitempty"`
	Refuse  bool `json:"refuse,omitempty"`
}

func (p put) Apply(t *actor.Turn[box]) error {
	if t.State.Turns, t.State.Filling = t.State.Turns+1, strings.Repeat("x", p.Filling); p.End {
		t.End()
	} else if p.Refuse {
		return fmt.Errorf("no")
	}
	return nil
}

type crate struct{ Turns uint64 }

type stack struct{}

func (stack) Apply(t *actor.Turn[crate]) error {
	t.State.Turns++
	return nil
}

var (
	plainBoxes = actor.Define("box", actor.On[put]("put"))
	boxes      = actor.Define("box", actor.Feed[box](), actor.On[put]("put"))
	crates     = actor.Define("crate", actor.On[stack]("stack")).WithFeed()
)

// story is a cluster, and how many turns each of its boxes has been acknowledged.
type story struct {
	*memcluster.Cluster
	t    *testing.T
	mu   sync.Mutex
	sent map[string]uint64
	ids  int
}

func tell(t *testing.T, types []actor.Definition, plot func(*testing.T, *story)) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		plot(t, &story{Cluster: c, t: t, sent: map[string]uint64{}})
	})
}

func (s *story) put(key string, p put) {
	s.mu.Lock()
	s.ids++
	id := fmt.Sprint(s.ids)
	s.mu.Unlock()
	if err := client.Send(s.t.Context(), s.Client, id, actor.Key[box](key), p); err != nil && !p.Refuse {
		s.t.Errorf("sending to %s: %v", key, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent[key]++
}

// round gives each of so many boxes a turn.
func (s *story) round(boxes int) {
	var senders sync.WaitGroup
	for i := range boxes {
		senders.Go(func() { s.put(fmt.Sprint(i), put{}) })
	}
	senders.Wait()
}

// post makes one request, whose body is given as text or as a document.
func (s *story) post(n *memcluster.Node, path string, request any, header ...string) (status int, answer []byte) {
	s.t.Helper()
	body, isText := request.(string)
	if !isText {
		encoded, err := json.Marshal(request)
		s.Must(err)
		body = string(encoded)
	}
	r, err := http.NewRequest(http.MethodPost, n.URL+path, strings.NewReader(body))
	s.Must(err)
	for pair := range slices.Chunk(header, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	response, err := s.HTTP.Do(r)
	s.Must(err)
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	s.Must(err)
	return response.StatusCode, answer
}

func (s *story) wantProblem(n *memcluster.Node, request any, code api.Code, says string) {
	s.t.Helper()
	status, answer := s.post(n, "/v1/feed", request)
	if problem := api.DecodeError(answer); problem == nil || problem.Code != code || !problem.Genuine(status) || !strings.Contains(problem.Detail, says) {
		s.t.Errorf("%.200v got %d %.300s; want %s, and %q", request, status, answer, code, says)
	}
}

// deploy restarts some nodes, one at a time, with another build.
func (s *story) deploy(nodes []*memcluster.Node, types ...actor.Definition) {
	for _, n := range nodes {
		var err error
		s.Must(n.Stop())
		n.Config.Types, err = actor.Registry(types...)
		s.Must(err)
		n.Start()
		time.Sleep(20 * time.Second)
	}
}

// reader follows boxes by plain HTTP, and fails the test at a turn that is repeated or out of order.
type reader struct {
	*story
	api.FeedRequest
	first, last map[string]uint64 // positions of the turns that it has had
	copied      map[string]uint64
}

func (s *story) reader(request api.FeedRequest) *reader {
	if request.Types == nil {
		request.Types = []string{"box"}
	}
	return &reader{story: s, FeedRequest: request, first: map[string]uint64{}, last: map[string]uint64{}, copied: map[string]uint64{}}
}

func (r *reader) page(n *memcluster.Node) (page api.FeedPage) {
	r.t.Helper()
	status, answer := r.post(n, "/v1/feed", r.FeedRequest)
	if status != http.StatusOK {
		r.t.Fatalf("%s answered %d %s", n.Config.Name, status, answer)
	}
	r.Must(api.DecodeAnswer(answer, &page))
	if r.Limit != nil && len(page.Actors)+len(page.Turns) > *r.Limit {
		r.t.Errorf("a page of %d, for a limit of %d", len(page.Actors)+len(page.Turns), *r.Limit)
	}
	for _, a := range page.Actors {
		if r.copied[a.Type+"/"+a.Key] != 0 || len(r.last) > 0 {
			r.t.Errorf("%s/%s is copied twice, or after a turn", a.Type, a.Key)
		}
		r.copied[a.Type+"/"+a.Key] = uint64(a.StatePosition)
	}
	for _, turn := range page.Turns {
		key, position := turn.Key, uint64(turn.Position)
		if turn.Type != "box" {
			key = turn.Type + "/" + key
		}
		if r.last[key] == 0 {
			r.first[key] = position
		} else if position != r.last[key]+1 {
			r.t.Errorf("turn %d of %s follows turn %d", position, key, r.last[key])
		}
		r.last[key] = position
	}
	r.Cursor = page.Cursor
	return page
}

// drain asks the nodes in rotation until it has caught up.
func (r *reader) drain(nodes ...*memcluster.Node) (turns []api.FeedTurn) {
	r.t.Helper()
	for i := 0; ; i++ {
		page := r.page(nodes[i%len(nodes)])
		if turns = append(turns, page.Turns...); page.CaughtUp {
			return turns
		} else if i == 2000 {
			r.t.Fatal("the reader never catches up")
		}
	}
}

// wantAll checks that some readers have had every turn between them, and none twice.
func (s *story) wantAll(readers ...*reader) {
	s.t.Helper()
	got := map[string]uint64{}
	for _, r := range readers {
		for key, last := range r.last {
			got[key] += last - r.first[key] + 1
		}
	}
	if !maps.Equal(got, s.sent) {
		s.t.Errorf("the readers have these many turns:\n%v; want\n%v", got, s.sent)
	}
}
