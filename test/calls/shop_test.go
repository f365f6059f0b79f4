// Package calls_test plays calls to a service on whole nodes: their names, their bounds, and the hold after lost turns.
package calls_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

const payments actor.Service[debit, int] = "bank"

type debit struct {
	Cents int
	Memo  string `json:",omitempty"`
}

// till does what its orders say, and notes how each call has ended.
type till struct {
	Endings []string
	Excused bool
	Beats   int
}

type order struct {
	Name       string
	Global     bool
	Cents      int
	Times      int  // that it is called for, if not once
	Stamped    bool // the request has the time in it, and so differs when the turn is taken again
	Excusable  bool
	Deadline   *time.Duration
	Retry      actor.Retry
	Cancel     bool
	Alone      bool // the call is independent
	Erase      bool
	FailsUntil time.Time     // its sequel does
	AskAgain   bool          // once, if it may have acted
	After      time.Duration // by a timer whose name is made up
	ByStranger bool          // by an actor whose key is made up
	Every      time.Duration
	Also       []order
}

func (o order) name() actor.CallName {
	if o.Global {
		return actor.NamedGlobally(o.Name)
	}
	return actor.Named(o.Name)
}

func (o order) Apply(t *actor.Turn[till]) error {
	next := o
	next.Also = nil
	switch {
	case o.Excusable && t.State.Excused:
	case o.After > 0:
		next.After = 0
		t.SetTimer(rand.Text(), o.After, next)
	case o.ByStranger:
		next.ByStranger = false
		actor.Send(t, actor.Key[till](rand.Text()), next)
	case o.Every > 0:
		t.RepeatTimer("rent", t.Now().Add(o.Every), o.Every, rent{})
	case o.Cancel:
		actor.CancelCall(t, payments, o.name())
	case o.Cents > 0:
		request, options := debit{Cents: o.Cents}, []actor.CallOption{o.Retry}
		if o.Stamped {
			request.Memo = t.Now().String()
		}
		if o.Name != "" {
			options = append(options, o.name())
		}
		if o.Alone {
			options = append(options, actor.Independent())
		}
		if o.Deadline != nil {
			options = append(options, actor.Deadline(*o.Deadline))
		}
		for range max(o.Times, 1) {
			actor.Call(t, payments, request, ended{next}, options...)
		}
	}
	for _, also := range o.Also {
		_ = also.Apply(t)
	}
	if o.Erase {
		t.Erase()
	}
	return nil
}

type rent struct{}

func (rent) Apply(t *actor.Turn[till]) error {
	t.State.Beats += t.Beats()
	return order{Name: fmt.Sprint("rent/", t.Due().Unix()), Cents: t.Beats()}.Apply(t)
}

type excuse struct{}

func (excuse) Apply(t *actor.Turn[till]) error {
	t.State.Excused = true
	return nil
}

type ended struct{ Order order }

func (m ended) Resume(t *actor.Turn[till], cents int, err error) error {
	if t.Now().Before(m.Order.FailsUntil) {
		panic("as asked")
	}
	ending := fmt.Sprint("paid ", cents)
	none, unanswered := errors.AsType[*actor.Unanswered](err)
	if unanswered {
		ending = map[error]string{
			actor.ErrTimeout: "deadline", actor.ErrCancelled: "cancelled", actor.ErrGaveUp: "gave up", actor.ErrSkipped: "skipped", actor.ErrNameUsed: "name used",
		}[none.Cause]
		if none.MayHaveActed {
			ending += ", in doubt"
		}
	} else if err != nil {
		ending = "refused: " + err.Error()
	}
	t.State.Endings = append(t.State.Endings, ending)
	if unanswered && none.MayHaveActed && m.Order.AskAgain {
		return order{Name: m.Order.Name, Cents: m.Order.Cents}.Apply(t)
	}
	return nil
}

var types = []actor.Definition{
	actor.Define("till", actor.On[order]("order"), actor.On[rent]("rent"), actor.On[excuse]("excuse"), actor.OnAnswer[ended]("ended")),
	freight.Shipments, freight.Accounts,
}

// mood is how the bank treats a request.
type mood int

const (
	sound       mood = iota
	unreachable      // it surely gets none
	broken           // it fails, and nobody can tell whether it has acted
	forgetful        // it acts, and the answer is lost
	slow             // it acts, and answers after 5 s
	silent           // it never answers
	declining
	busy // it asks for a wait of a minute
)

// bank keeps books as a payment provider does: it acts once on a key, and then repeats its first answer.
type bank struct {
	mu       sync.Mutex
	mood     mood
	taken    map[string]int // by key
	attempts []time.Time

	noReceipts atomic.Bool // its answers to Parcelwise have no amount
}

func (b *bank) debit(ctx context.Context, key string, cents int) (taken int, err error) {
	b.mu.Lock()
	mood := b.mood
	b.attempts = append(b.attempts, time.Now())
	if _, known := b.taken[key]; !known && (mood == sound || mood == forgetful || mood == slow) {
		b.taken[key] = cents
	}
	taken = b.taken[key]
	b.mu.Unlock()
	switch mood {
	case unreachable:
		return 0, fmt.Errorf("connection refused: %w", actor.ErrNotSent)
	case broken, forgetful:
		return 0, errors.New("the bank answered 503")
	case busy:
		return 0, actor.RetryAfter(time.Minute, actor.ErrNotSent)
	case declining:
		return 0, &actor.Refusal{Reason: "declined"}
	case slow:
		time.Sleep(5 * time.Second)
	case silent:
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return taken, nil
}

func (b *bank) be(m mood) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mood = m
}

func (b *bank) books() (cents int, attempts []time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.taken {
		cents += c
	}
	return cents, slices.Clone(b.attempts)
}

// shop is three nodes and their bank.
type shop struct {
	*memcluster.Cluster
	*bank
	t *testing.T
}

func inShop(t *testing.T, story func(*shop)) { inShopAt(t, journal.Version, story) }

func inShopAt(t *testing.T, clusterVersion uint32, story func(*shop)) {
	inPacedShop(t, clusterVersion, 0, story)
}

func inPacedShop(t *testing.T, clusterVersion uint32, perSecond int, story func(*shop)) {
	inShopOf(t, 3, 3, clusterVersion, perSecond, story)
}

func inShopOf(t *testing.T, nodes, shards int, clusterVersion uint32, perSecond int, story func(*shop)) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		s := &shop{c, &bank{taken: map[string]int{}}, t}
		services, err := actor.Services(
			payments.Provide(func(ctx context.Context, key string, d debit) (int, error) { return s.debit(ctx, key, d.Cents) }, actor.Limits{Concurrency: 4, Timeout: time.Minute, PerSecond: perSecond}),
			freight.Payments.Provide(func(ctx context.Context, key string, d freight.Debit) (freight.DebitReceipt, error) {
				taken, err := s.debit(ctx, key, int(d.Cents))
				if s.noReceipts.Load() {
					taken = 0
				}
				return freight.DebitReceipt{Cents: int64(taken)}, err
			}, actor.Limits{}),
		)
		c.Must(err)
		for range nodes {
			n := c.Add()
			n.Config.Services, n.Config.ClusterVersion = services, clusterVersion
		}
		c.Found(nodes, fmt.Sprintf(`"shards": %d`, shards))
		story(s)
	})
}

func (s *shop) post(path, id string, body any) (status int, answer string) {
	s.t.Helper()
	data, err := json.Marshal(body)
	s.Must(err)
	request, _ := http.NewRequest(http.MethodPost, s.Nodes[0].URL+path, strings.NewReader(string(data)))
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := s.HTTP.Do(request)
	s.Must(err)
	defer response.Body.Close()
	data, err = io.ReadAll(response.Body)
	s.Must(err)
	return response.StatusCode, string(data)
}

// want posts, and then lets a second pass.
func (s *shop) want(status int, path, id string, body any) string {
	s.t.Helper()
	got, answer := s.post(path, id, body)
	if got != status {
		s.t.Fatalf("%s: want %d, got %d: %s", path, status, got, answer)
	}
	time.Sleep(time.Second)
	return answer
}

func (s *shop) send(path, id string, body any) {
	s.t.Helper()
	s.want(http.StatusOK, "/v1/actors/"+path, id, body)
}

func (s *shop) order(id string, o order) {
	s.t.Helper()
	s.send("till/a/order", id, o)
}

func get[T any](s *shop, path string) (document T) {
	s.t.Helper()
	status, body := s.Nodes[0].Get(path)
	if s.Must(json.Unmarshal([]byte(body), &document)); status != http.StatusOK {
		s.t.Fatalf("%s: %s", path, body)
	}
	return document
}

func (s *shop) wantEndings(want ...string) {
	s.t.Helper()
	if got := get[struct{ State till }](s, "/v1/actors/till/a").State.Endings; !slices.Equal(got, want) {
		s.t.Fatalf("the calls have ended as %q, and not %q", got, want)
	}
}

func (s *shop) wantTaken(want int) {
	s.t.Helper()
	if got, _ := s.books(); got != want {
		s.t.Fatalf("the bank has taken %d, and not %d", got, want)
	}
}

// wantNoAttempts lets some time pass.
func (s *shop) wantNoAttempts(d time.Duration) {
	s.t.Helper()
	_, before := s.books()
	time.Sleep(d)
	if _, after := s.books(); len(after) != len(before) {
		s.t.Fatalf("the bank has had %d more requests", len(after)-len(before))
	}
}

func (s *shop) onlyCall() api.Call {
	s.t.Helper()
	calls := s.Nodes[0].Calls().Calls
	if len(calls) != 1 {
		s.t.Fatalf("want one pending call, got %+v", calls)
	}
	return calls[0]
}

// finding is what doctor says for a check, or empty.
func (s *shop) finding(check string) string {
	s.t.Helper()
	for _, f := range get[api.Vitals](s, "/v1/cluster/vitals").Findings {
		if f.Check == check {
			return f.Problem
		}
	}
	return ""
}

func (s *shop) release() { s.Nodes[0].ReleaseCalls() }

func (s *shop) restartAll(after time.Duration) {
	for _, n := range s.Nodes {
		n.Kill()
	}
	time.Sleep(after)
	for _, n := range s.Nodes {
		n.Start()
	}
	time.Sleep(10 * time.Second)
}

// A loss marks a moment. What it returns loses all turns since then.
type loss func(*shop) (lose func())

var losses = map[string]loss{"restore": byRestore, "recovery": byRecovery}

func byRestore(s *shop) (lose func()) {
	store := s.backUp()
	return func() {
		s.powerOff()
		s.RestoreHeld(store)
	}
}

func (s *shop) backUp() backup.Store {
	store, err := backup.OpenStore(s.t.TempDir())
	s.Must(err)
	_, err = backup.Take(s.t.Context(), &backup.Cluster{URLs: []string{s.Nodes[0].URL}, HTTP: s.HTTP}, store, backup.Options{})
	s.Must(err)
	return store
}

func (s *shop) powerOff() {
	for _, n := range s.Nodes {
		n.PowerOff()
	}
}

// byRecovery leaves one node, which was off.
func byRecovery(s *shop) (lose func()) {
	laggard := s.Nodes[0]
	s.Must(laggard.Stop())
	s.Nodes = append(s.Nodes[1:], laggard)
	time.Sleep(5 * time.Second)
	return func() {
		s.Nodes[0].PowerOff()
		s.Nodes[1].PowerOff()
		s.Nodes = slices.Concat(s.Nodes[2:], s.Nodes[:2])
		laggard.Start()
		time.Sleep(15 * time.Second)
		s.post("/v1/cluster/vouch", "", struct{}{})
		time.Sleep(5 * time.Second)
		var plan api.Recovery
		s.Must(json.Unmarshal([]byte(s.want(http.StatusOK, "/v1/cluster/recover", "", api.Recover{})), &plan))
		s.want(http.StatusOK, "/v1/cluster/recover", "", api.Recover{Confirm: plan.Confirm})
		time.Sleep(15 * time.Second)
	}
}

// afterEachLoss plays a story once for each way to lose turns.
func afterEachLoss(t *testing.T, story func(*shop, loss)) {
	t.Parallel()
	for name, loss := range losses {
		t.Run(name, func(t *testing.T) { inShop(t, func(s *shop) { story(s, loss) }) })
	}
}
