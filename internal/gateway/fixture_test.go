package gateway_test

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

// fake is the cluster behind the gateway. An actor's key says how it behaves:
// "silent" never answers, "early" waits for its deadline and says 425, "slow"
// answers after a minute, "fail:CODE" fails so, and any other answers at once.
type fake struct {
	mu    sync.Mutex
	sends []api.Send
	turns int // in every history
}

func failure(key string) *api.Error {
	code, ok := strings.CutPrefix(key, "fail:")
	if !ok {
		return nil
	}
	err := api.Errorf(api.Code(code), "as asked")
	if err.Code == api.CodeRefused {
		err.Position = 7
	}
	return err
}

var ack = api.Ack{Position: 17, Token: 5, Reply: []byte(`{"events":3}`)}

func (f *fake) Send(sends []*api.Send, deadline time.Time, done func(int, api.Result)) {
	for i, s := range sends {
		if s != nil {
			f.send(s, deadline, func(r api.Result) { done(i, r) })
		}
	}
}

func (f *fake) send(s *api.Send, deadline time.Time, done func(api.Result)) {
	f.mu.Lock()
	f.sends = append(f.sends, *s)
	f.mu.Unlock()
	switch s.Key {
	case "silent":
	case "early":
		time.AfterFunc(time.Until(deadline), func() { done(api.Result{Err: failure("fail:predecessor_missing")}) })
	case "slow":
		time.AfterFunc(time.Minute, func() { done(api.Result{Ack: ack}) })
	default:
		done(api.Result{Ack: ack, Err: failure(s.Key)})
	}
}

func (f *fake) Read(a ident.Actor, _ api.Caller, _ *api.Writers, _ time.Time, done func(api.ReadResult)) {
	if state, _ := json.Marshal(a.Key); a.Key != "silent" {
		done(api.ReadResult{State: api.State{Position: 1, State: state}, Err: failure(a.Key)})
	}
}

func (f *fake) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (h api.History, _ error) {
	for p := from; p <= ident.Position(f.turns) && len(h.Turns) < min(limit, api.MaxHistory); p++ {
		h.Turns = append(h.Turns, api.Turn{Position: p, Body: []byte(`{}`)})
	}
	if page, _ := api.Encode(h); !api.HasRoom(ctx, len(page)) {
		return api.History{}, admission.ErrMemory
	} else if a.Key == "slow" {
		time.Sleep(time.Minute)
	}
	return h, nil
}

func (f *fake) Init(_ context.Context, request api.Init) error {
	if request.Nodes == 409 {
		return failure("fail:already_initialized")
	}
	return nil
}

func (f *fake) Placement(ident.Actor) (api.Placement, error) {
	return api.Placement{Shard: 12, Host: "n3", Replicas: []string{"n3"}}, nil
}

func (f *fake) Standing() api.Standing      { return api.Standing{Node: "n1"} }
func (f *fake) Status() api.Cluster         { return api.Cluster{Standing: f.Standing()} }
func (f *fake) Routes() (api.Routes, error) { return api.Routes{}, nil }
func (f *fake) Vouch() error                { return failure("fail:conflict") }
func (f *fake) CaughtUp() *api.Error        { return nil }
func (f *fake) Ready() *api.Error           { return failure("fail:minority") }

func (f *fake) ChangeNode(context.Context, api.NodeChange) error { return nil }

func (f *fake) Recover(context.Context, api.Recover) (api.Recovery, error) {
	return api.Recovery{}, nil
}

func (f *fake) Record(context.Context) (json.RawMessage, error) { return []byte("{}"), nil }

func (*fake) Gated() (gated, disputed bool) { return true, false }

func (*fake) OutlinesOf(context.Context, ident.Slice) (p members.Program, _ error) { return p, nil }

func (f *fake) Forget(ctx context.Context, _ api.Forget) (json.RawMessage, error) {
	return f.Record(ctx)
}

func config(t testing.TB, f *fake) gateway.Config {
	t.Helper()
	types, err := actor.Registry(freight.Shipments, freight.Accounts)
	if err != nil {
		t.Fatal(err)
	}
	return gateway.Config{Env: env.System(slog.New(slog.DiscardHandler)), Types: types, Actors: f, Cluster: f, Operator: f, Schemas: f, Disks: f, Indexes: noIndexes{}}
}

// noIndexes is a cluster in which no host has an index.
type noIndexes struct{ gateway.Indexes }

func (noIndexes) ConfirmNoIndex(context.Context, string, string) error { return nil }

// call makes a request such as "GET /healthz". Headers come as name, value, ...
func call(h http.Handler, line, body string, headers ...string) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(line, " ")
	r := httptest.NewRequest(method, target, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Add(headers[i], headers[i+1])
	}
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w
}

func decode[T any](t *testing.T, body io.Reader) (document T) {
	t.Helper()
	if err := json.NewDecoder(body).Decode(&document); err != nil {
		t.Fatal(err)
	}
	return document
}

func expectProblem(t *testing.T, r *http.Response, status int, code api.Code) {
	t.Helper()
	defer r.Body.Close()
	got := decode[struct {
		api.Error
		Title string
	}](t, r.Body)
	if r.StatusCode != status || got.Status != status || got.Code != code || got.Title == "" || got.Detail == "" {
		t.Errorf("got %d %+v, want %d %s", r.StatusCode, got, status, code)
	}
	if typ := r.Header.Get("Content-Type"); typ != "application/problem+json" {
		t.Errorf("Content-Type = %q", typ)
	}
	if (status == http.StatusTooManyRequests) != (r.Header.Get("Retry-After") != "") {
		t.Errorf("Retry-After = %q with %d", r.Header.Get("Retry-After"), status)
	}
}

func entry(key, id string) string {
	return `{"type":"shipment","key":"` + key + `","message":"payment","id":"` + id + `","body":{"cents":1}}`
}

func batchOf(entries ...string) string { return `{"sends":[` + strings.Join(entries, ",") + `]}` }

func statuses(t *testing.T, w *httptest.ResponseRecorder) (got []int) {
	t.Helper()
	if w.Code != http.StatusOK {
		t.Fatalf("the batch got %d %s", w.Code, w.Body)
	}
	for _, r := range decode[struct{ Results []struct{ Status int } }](t, w.Body).Results {
		got = append(got, r.Status)
	}
	return got
}

func (f *fake) VouchAll(context.Context, api.VouchAll) api.Vouchers { return api.Vouchers{} }
func (f *fake) SetDisksNeverRestored(context.Context, bool) error   { return nil }
func (*fake) ConfirmSettings(context.Context, string) error         { return nil }
func (*fake) SetRetention(context.Context, int64) error             { return nil }
func (*fake) HoldService(context.Context, api.ServiceHold) (api.HeldService, error) {
	return api.HeldService{ServiceHold: api.ServiceHold{Service: "payments", SinceMs: 1}}, nil
}
func (*fake) ReleaseCalls(context.Context, api.ReleaseCalls) error { return nil }
