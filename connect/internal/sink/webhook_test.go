package sink

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

// answering is a receiver that says how it answers a body, and after how long.
type answering func(body string) (status int, after time.Duration)

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) {
	status, after := a(string(must.Get(io.ReadAll(r.Body))))
	select {
	case <-time.After(after):
		return &http.Response{StatusCode: status, Body: http.NoBody}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func claimedWebhook(t *testing.T, folder string, receiver answering) *webhook {
	w := must.Get(connectWebhook(&config.Sink{Name: "hook", Webhook: &config.Webhook{URL: "http://127.0.0.1/", Cursors: config.Path(folder)}}, "1/1")).(*webhook)
	w.http.Transport = receiver
	must.Get(w.claim(t.Context()))
	t.Cleanup(w.close)
	return w
}

var emptyState = api.FeedActor{Type: "box", Key: "a", State: []byte("{}")}

func TestWebhookGetsAnEmptyState(t *testing.T) {
	var got string
	w := claimedWebhook(t, t.TempDir(), func(body string) (int, time.Duration) { got = body; return http.StatusOK, 0 })
	must.Do(t, w.write(t.Context(), client.FeedPage{Actors: []api.FeedActor{emptyState}, Turns: []api.FeedTurn{{FeedActor: emptyState}}, Cursor: "1"}))
	if strings.Count(got, `"state":{}`) != 2 {
		t.Errorf("got %s", got)
	}
}

func TestWebhookGetsNoSecondCopyWithoutAReset(t *testing.T) {
	var bodies []string
	folder := t.TempDir()
	run := func() *webhook {
		return claimedWebhook(t, folder, func(body string) (int, time.Duration) {
			if bodies = append(bodies, body); len(bodies) == 2 {
				return http.StatusServiceUnavailable, 0
			}
			return http.StatusOK, 0
		})
	}
	w := run()
	must.Get(w.prepare(t.Context()))
	if w.write(t.Context(), client.FeedPage{Actors: []api.FeedActor{emptyState}, Cursor: "1"}) == nil {
		t.Fatal("a 503 is taken for success")
	}
	w.close()
	w = run()
	if cursor := must.Get(w.prepare(t.Context())); cursor != "1" || len(bodies) != 3 || bodies[2] != bodies[1] {
		t.Fatalf("it goes on from %q, after %q", cursor, bodies)
	} else if kept := must.Get(os.ReadFile(w.file("1/1", ".first"))); len(kept) > 0 {
		t.Errorf("the folder keeps %s", kept)
	}
	w.close()
	must.Do(t, os.Remove(w.file("1/1", ".cursor")))
	if _, err := run().prepare(t.Context()); !errors.As(err, new(outOfStep)) {
		t.Errorf("a lost cursor gives %v", err)
	}
}

// copyKeeper is a receiver that does as the manual says.
type copyKeeper struct {
	copy int64
	keys map[string]bool
}

func (k *copyKeeper) take(body string) int {
	var request struct {
		Copy   int64
		Reset  bool
		Actors []struct{ Key string }
	}
	if json.Unmarshal([]byte(body), &request) != nil {
		return http.StatusBadRequest
	} else if request.Copy < k.copy {
		return http.StatusConflict
	} else if request.Reset && request.Copy > k.copy {
		clear(k.keys)
	}
	k.copy = request.Copy
	for _, a := range request.Actors {
		k.keys[a.Key] = true
	}
	return http.StatusOK
}

func TestLateRequestsOfAWebhookChangeNothing(t *testing.T) {
	for name, startAnew := range map[string]func(*webhook) error{
		"refill":      func(w *webhook) error { return w.empty(t.Context()) }, // while the clock stands
		"lost folder": func(w *webhook) error { time.Sleep(time.Second); return os.RemoveAll(w.folder) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var all []string
			folder, keeper := t.TempDir(), &copyKeeper{keys: map[string]bool{"stale": true}}
			run := func() *webhook {
				return claimedWebhook(t, folder, func(body string) (int, time.Duration) {
					if all = append(all, body); len(all) == 1 {
						return http.StatusGatewayTimeout, 0
					}
					return keeper.take(body), 0
				})
			}
			w := run()
			if _, err := w.prepare(t.Context()); err == nil {
				t.Fatal("a 504 is taken for success")
			}
			for _, key := range []string{"erased", "kept"} {
				must.Get(w.prepare(t.Context()))
				w.close()
				w = run() // as another part, or another connector
				must.Get(w.prepare(t.Context()))
				must.Do(t, w.write(t.Context(), client.FeedPage{Actors: []api.FeedActor{{Type: "box", Key: key, State: []byte("{}")}}, Cursor: "1"}))
				for _, late := range all {
					if keeper.take(late); len(keeper.keys) != 1 || !keeper.keys[key] {
						t.Fatalf("%s: after a late %s the receiver has %v", name, late, keeper.keys)
					}
				}
				must.Do(t, startAnew(w))
				w.close()
				w = run()
			}
		})
	}
}

func TestWebhookThatBeganWithoutANumberGoesOn(t *testing.T) {
	var bodies []string
	w := claimedWebhook(t, t.TempDir(), func(body string) (int, time.Duration) { bodies = append(bodies, body); return http.StatusOK, 0 })
	must.Do(t, os.WriteFile(w.file("all", ".begun"), nil, 0o600))
	must.Get(w.prepare(t.Context()))
	must.Do(t, w.write(t.Context(), client.FeedPage{Actors: []api.FeedActor{emptyState}, Cursor: "1"}))
	if len(bodies) != 1 || !strings.HasPrefix(bodies[0], `{"copy":0,"actors"`) {
		t.Errorf("it has posted %q", bodies)
	}
}

func TestEachRequestOfAWebhookHasATimeLimitOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := claimedWebhook(t, t.TempDir(), func(body string) (int, time.Duration) {
			if strings.Contains(body, "reset") {
				return http.StatusOK, time.Hour
			} else if strings.Count(body, "box") > 1 {
				return http.StatusRequestEntityTooLarge, 0
			}
			return http.StatusOK, writeTimeout - time.Second
		})
		if _, err := w.prepare(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("an unanswered reset gives %v", err)
		}
		must.Do(t, w.write(t.Context(), client.FeedPage{Actors: []api.FeedActor{emptyState, emptyState, emptyState}, Cursor: "1"}))
	})
}

func TestWebhookRemovesAFirstPageThatAKillLeftHalfSaved(t *testing.T) {
	w := &webhook{folder: t.TempDir(), part: "1/2", http: new(http.Client)}
	stays := map[string]bool{".1-of-2.first123": false, ".3-of-12.first123": false, ".2-of-2.first123": true}
	for name := range stays {
		must.Do(t, os.WriteFile(w.folder+"/"+name, []byte("private"), 0o600))
	}
	must.Get(w.claim(t.Context()))
	defer w.close()
	for name, want := range stays {
		if _, err := os.Stat(w.folder + "/" + name); (err == nil) != want {
			t.Errorf("%s is kept: %t", name, !want)
		}
	}
}
