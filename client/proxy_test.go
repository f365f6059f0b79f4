package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/standin"
)

// A proxy decodes paths, as nginx can, and turns some batches down.
func TestBugLoneMessageFailsBehindAProxy(t *testing.T) {
	behind := func(w *world, refuses func() bool) {
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			r.URL.RawPath = ""
			r.RequestURI = r.URL.RequestURI()
			if !strings.HasSuffix(r.URL.Path, "/batch") || !refuses() {
				return false
			}
			rw.WriteHeader(http.StatusForbidden)
			return true
		}})
	}
	t.Run("for a moment", func(t *testing.T) {
		inWorld(t, client.Config{}, func(w *world) {
			until := time.Now().Add(time.Millisecond)
			behind(w, func() bool { return time.Now().Before(until) })
			w.send(w.Context(), "eu/box", "a", client.InOrder).want(nil)
		})
	})
	t.Run("until it is mended", func(t *testing.T) {
		inWorld(t, client.Config{}, func(w *world) {
			until := time.Now().Add(time.Minute)
			behind(w, func() bool { return time.Now().Before(until) })
			ctx, cancel := context.WithDeadline(w.Context(), until)
			defer cancel()
			if err := w.send(ctx, "eu/box", "a", client.InOrder).wait().err; !errors.Is(err, client.ErrUnknown) || !api.HasCode(err, api.CodeInvalid) {
				w.Errorf("with no way through, it got %v", err)
			}
			<-ctx.Done()
			w.send(w.Context(), "eu/box", "b", client.InOrder).want(nil)
		})
	})
}

// fussyProxy turns down a body that is too long, or has a word in it.
type fussyProxy struct{ http.RoundTripper }

const fussyLimit = 2000

func (p fussyProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	answer := httptest.NewRecorder()
	switch {
	case len(body) > fussyLimit:
		answer.WriteHeader(http.StatusRequestEntityTooLarge)
	case bytes.Contains(body, []byte("contraband")):
		answer.WriteHeader(http.StatusForbidden)
	default:
		r = r.Clone(r.Context())
		if len(body) > 0 {
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		return p.RoundTripper.RoundTrip(r)
	}
	return answer.Result(), nil
}

func TestBugProxyRefusalSticksInAGoClient(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[scanV1]("scan"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		sender, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Transport: fussyProxy{c.HTTP.Transport}})
		c.Must(err)
		defer sender.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		send := func(key string, size int, wanted uint64) {
			m := crateScan(key, "")
			m.Body = []byte("{" + strings.Repeat(" ", size-2) + "}")
			c.Must(sender.Go(ctx, m, func(ack client.Ack, err error) {
				if uint64(ack.Position) != wanted {
					t.Errorf("%s of %d bytes: position %d, %v", key, size, ack.Position, err)
				}
			}))
		}
		for i := range 50 {
			send(fmt.Sprint("full/", i), fussyLimit, 1)
			send(fmt.Sprint("full/", i), 2, 2)
			send(fmt.Sprint("small", i), 2, 1)
			if i%10 == 0 {
				send(fmt.Sprint("over", i), fussyLimit+1, 0)
				c.Must(sender.Go(ctx, crateScan(fmt.Sprint("filtered", i), "contraband"), nil)) // alone, its id is not in the body
			}
		}
		<-ctx.Done()
	})
}

// The limit is that of [TestBugAProxyThatClosesStarvesItsClient], whose proxy says that it closes.
func TestBugSilentProxyDelaysSends(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		defer w.closeInSilence()()
		if longest := (balancer{hosts: 1, named: true}).stream(w, 30*time.Second); longest > 4*time.Second {
			w.Errorf("a message took %v behind a proxy that closes in silence", longest)
		}
	})
}
