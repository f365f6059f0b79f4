package client_test

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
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
	"github.com/keelhaul/keelhaul/test/standin"
)

// rejections are the answers that end a call, and say nothing of its earlier attempts.
var rejections = []api.Code{
	api.CodeUnauthenticated, api.CodeForbidden, api.CodeInvalid, api.CodeTooLarge,
	api.CodeUnknownType, api.CodeUnknownMessage, api.CodeHandlerFailed,
}

// lostThenRejected leaves the first attempt at one id unanswered, and rejects all others.
func lostThenRejected(id string, code api.Code) standin.Script {
	lost, rejected := failing(id, 1, standin.Hang), failing(id, math.MaxInt, scripted(code))
	return standin.Script{Before: func(node int, s *api.Send) *api.Error {
		if err := lost.Before(node, s); err != nil {
			return err
		}
		return rejected.Before(node, s)
	}}
}

func unknown(code client.Code) func(error) bool {
	return func(err error) bool { return api.HasCode(err, code) && errors.Is(err, client.ErrUnknown) }
}

// blockedBy matches the error of a message that is not applied, because id is in doubt.
func blockedBy(id string, code client.Code) func(error) bool {
	if code == api.CodeUnauthenticated {
		return certain(code)
	}
	return func(err error) bool {
		blocked, ok := errors.AsType[*client.BlockedError](err)
		return ok && blocked.ID == id && blocked.Rejection.Code == code && !errors.Is(err, client.ErrUnknown)
	}
}

func TestNoRejectionEndsADoubt(t *testing.T) {
	for _, code := range rejections {
		t.Run(string(code), func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.Play(lostThenRejected("a", code))
				w.chain("box", "a")[0].want(unknown(code))
				w.chain("box", "b")[0].want(blockedBy("a", code))
				w.chain("box", "a")[0].want(unknown(code))
				w.chain("other", "x")[0].want(nil)
				w.wantTurns("box")

				w.Play(standin.Script{})
				w.chain("box", "c")[0].want(nil)
				w.wantTurns("box", "a", "c")
			})
		})
	}
}

func TestMessagesQueuedBehindABlockAreAnswered(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(lostThenRejected("0", api.CodeHandlerFailed))
		ids := numbered(2000) // some in flight, and some not yet sent
		sent := w.chain("box", ids...)
		sent[0].want(unknown(api.CodeHandlerFailed))
		want := []string{}
		for _, s := range sent[1:] {
			if _, ok := errors.AsType[*client.BlockedError](s.wait().err); !ok {
				w.Fatalf("%s ended with the error %v", s.id, s.err)
			}
			if errors.Is(s.err, client.ErrUnknown) {
				want = append(want, s.id)
			}
		}
		w.c.Forget("shipment", "box", "0")
		w.chain("box", "last")[0].want(nil)
		w.wantTurns("box", append(want, "last")...)
	})
}

// Those behind b are on their first attempts, in its batch, when its rejection blocks the line.
func TestMessagesThatHearUnknownBehindABlockKeepTheirPlaces(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(standin.Script{Before: func(int, *api.Send) *api.Error { return standin.Hang }})
		doubted := w.chain("box", "a", "b")
		time.Sleep(5 * time.Second)
		behind := w.chain("box", "c", "d", "e")
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if s.ID == "a" {
				return nil
			}
			return scripted(api.CodeUnauthenticated)
		}})
		doubted[1].want(unknown(api.CodeUnauthenticated))
		want := []string{"a", "b"}
		for _, s := range behind {
			if errors.Is(s.wait().err, client.ErrUnknown) {
				want = append(want, s.id)
			}
		}
		if len(want) == 2 {
			w.Fatal("none was under way")
		}
		w.Play(standin.Script{})
		w.chain("box", "next")[0].want(nil)
		w.wantTurns("box", append(want, "next")...)
	})
}

// The message ahead of it may be applied at any time, and the one behind must still wait.
func TestRejectedMessageInDoubtKeepsItsPlaceInMidLine(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		slow, bad := failing("a", 5, scripted(api.CodeOverloaded)), lostThenRejected("b", api.CodeForbidden)
		w.Play(standin.Script{Before: func(node int, s *api.Send) *api.Error {
			if s.ID == "a" {
				return slow.Before(node, s)
			}
			return bad.Before(node, s)
		}})
		sent := w.chain("box", "a", "b")
		sent[0].want(nil)
		sent[1].want(unknown(api.CodeForbidden))
		w.chain("box", "c")[0].want(blockedBy("b", api.CodeForbidden))
	})
}

func TestBlockedLineSendsNothingAndHoldsUpNoFlush(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(lostThenRejected("a", api.CodeHandlerFailed))
		w.chain("box", "a")[0].wait()
		w.Play(standin.Script{})
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		if err := w.c.Flush(ctx); err != nil {
			w.Fatal(err)
		}
		time.Sleep(time.Hour)
		w.wantTurns("box")
	})
}

// Only a new message has a blocked line tried again, so it must not wait for that line's room.
func TestBlockedLineIsTriedThoughItUsesUpTheRoom(t *testing.T) {
	inWorld(t, client.Config{MaxPendingBytes: 1}, func(w *world) {
		w.Play(lostThenRejected("a", api.CodeForbidden))
		w.chain("box", "a")[0].wait()
		w.Play(standin.Script{})
		w.chain("box", "b")[0].want(nil)
		w.wantTurns("box", "a", "b")
	})
}

func TestCancelledRepeatOfAMessageInDoubtIsUnknown(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(failing("a", math.MaxInt, standin.Hang))
		for range 2 {
			ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
			defer cancel()
			w.send(ctx, "box", "a", client.InOrder).want(ended(context.DeadlineExceeded, true))
		}
	})
}

func TestForgetLeavesAMessageWhoseCallerWaits(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(failing("a", 3, standin.Hang))
		a := w.chain("box", "a")[0]
		time.Sleep(2 * time.Second)
		w.c.Forget("shipment", "box", "a")
		w.c.Forget("shipment", "nobody", "a")
		a.want(nil)
	})
}

// diary is an actor whose handler panics at one entry, for as long as a test says.
type diary struct{ Entries string }

type entry struct{ Text string }

var spoiled sync.Map // of texts

func (e entry) Apply(t *actor.Turn[diary]) error {
	if _, bad := spoiled.Load(e.Text); bad {
		panic("spoiled")
	}
	t.State.Entries += e.Text
	return nil
}

// pausedNode keeps the first batch unanswered, as a paused node's socket would.
type pausedNode struct {
	http.RoundTripper
	batch   atomic.Pointer[string]
	form    string // the batch's Content-Type
	revoked atomic.Bool
}

func (p *pausedNode) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Del("Keelhaul-Attempt") // so that the cluster cannot bar the copy, and the order is the client's to keep
	switch {
	case r.URL.Path != "/v1/batch":
	case p.batch.Load() == nil:
		body, _ := io.ReadAll(r.Body)
		p.form = r.Header.Get("Content-Type")
		p.batch.Store(new(string(body)))
		<-r.Context().Done()
		return nil, net.ErrClosed
	case p.revoked.Load():
		return &http.Response{StatusCode: 401, Body: io.NopCloser(strings.NewReader(`{"status":401,"code":"unauthenticated"}`))}, nil
	}
	return p.RoundTripper.RoundTrip(r)
}

func TestDelayedCopyDoesNotOvertakeOnACluster(t *testing.T) {
	diaries := []actor.Definition{actor.Define("diary", actor.On[entry]("write"))}
	for _, story := range []struct {
		first string
		code  api.Code
		fault func(p *pausedNode, first string, on bool)
	}{
		{"revoked", api.CodeUnauthenticated, func(p *pausedNode, _ string, on bool) { p.revoked.Store(on) }},
		{"panics", api.CodeHandlerFailed, func(_ *pausedNode, first string, on bool) {
			if spoiled.Delete(first); on {
				spoiled.Store(first, nil)
			}
		}},
	} {
		t.Run(story.first, func(t *testing.T) {
			memcluster.Run(t, diaries, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3)
				paused := &pausedNode{RoundTripper: c.HTTP.Transport}
				sender, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Transport: paused})
				c.Must(err)
				defer sender.Close()
				write := func(text string) error {
					_, err := sender.Send(t.Context(), client.Message{Type: "diary", Key: "d", Name: "write", ID: text, Body: []byte(`{"Text":"` + text + `"}`)})
					return err
				}

				story.fault(paused, story.first, true)
				if err := write(story.first); !unknown(story.code)(err) {
					t.Fatalf("the first message ended with the error %v", err)
				}
				story.fault(paused, story.first, false)
				c.Must(write(", then this"))
				kept := *paused.batch.Load()
				woken, err := c.HTTP.Post(c.Nodes[0].URL+"/v1/batch", paused.form, strings.NewReader(kept))
				c.Must(err)
				if woken.Body.Close(); woken.StatusCode != http.StatusOK {
					t.Fatalf("the story failed: the delayed copy got %s", woken.Status)
				}

				if _, state := c.Nodes[0].Get("/v1/actors/diary/d"); !strings.Contains(state, `"`+story.first+`, then this"`) {
					t.Errorf("the diary is %s", state)
				}
			})
		})
	}
}

// The attempt that is under way as the caller leaves turns out not to have been applied.
func TestMessageKeepsItsPlaceOnceItsCallerIsToldUnknown(t *testing.T) {
	for _, code := range []api.Code{api.CodeOverloaded, api.CodePredecessorMissing, api.CodeMinority, api.CodeUnauthenticated} {
		t.Run(string(code), func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.warm()
				script := failing("held", 1, scripted(code))
				ctx, leave := context.WithCancel(w.Context())
				left := make(chan struct{})
				script.Request = func(int, http.ResponseWriter, *http.Request) bool {
					leave()
					<-left
					return false
				}
				w.Play(script)
				held := w.send(ctx, "box", "held", client.InOrder).wait()
				close(left)
				held.want(ended(context.Canceled, true))
				time.Sleep(time.Second)
				w.chain("box", "released")[0].want(nil)
				w.chain("box", "held")[0].want(nil)
				w.wantTurns("box", "held", "released")
			})
		})
	}
}

// A proxy allows no batches. The first single send fails, which ends all doubt. The second is lost with its kept
// connection, and may be applied. Every later one is refused, which says nothing of that.
func TestBugGoSingleSendIsResentUnseen(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		singles := 0
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet || r.URL.Path == "/v1/batch" {
				rw.WriteHeader(http.StatusForbidden)
				return true
			}
			switch singles++; singles {
			case 1:
				http.Error(rw, `{"status": 500, "code": "handler_failed", "settled": true}`, http.StatusInternalServerError)
			case 2:
				conn, _, _ := http.NewResponseController(rw).Hijack()
				conn.Close()
			default:
				http.Error(rw, `{"status": 429, "code": "overloaded"}`, http.StatusTooManyRequests)
			}
			return true
		}})
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
		defer cancel()
		if err := w.send(ctx, "box", "a", client.InOrder).wait().err; !errors.Is(err, client.ErrUnknown) {
			w.Errorf("after %d single sends it got %v", singles, err)
		}
	})
}
