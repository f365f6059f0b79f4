package client_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/standin"
)

// takenOver has a node say, from some time on, that it hosts the shard that the routes give to node 1.
func takenOver(by int, token ident.Token, from time.Time) func(int) []api.Hosted {
	return func(node int) []api.Hosted {
		if node != by || time.Now().Before(from) {
			return nil
		}
		return []api.Hosted{{Shard: 2, Token: token}}
	}
}

func TestNewHostEndsTheWaitForASilentOne(t *testing.T) {
	for name, c := range map[string]struct {
		others bool // the Client sends to the new host anyway
		limit  time.Duration
	}{"busy client": {true, 290 * time.Millisecond}, "lone sender": {false, 400 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.warm()
				w.Net.Freeze(standin.IP(1))
				defer w.Net.Thaw(standin.IP(1))
				w.Play(standin.Script{Hosting: takenOver(2, 2, time.Now().Add(280*time.Millisecond))})
				var all []*sent
				var ids []string
				for i := range 200 {
					ids = append(ids, strconv.Itoa(i))
					all = append(all, w.send(w.Context(), keyOn(1, 0), ids[i], client.InOrder))
					all = append(all, w.send(w.Context(), keyOn(1, 1+i), "a", client.InOrder))
					if c.others {
						w.send(w.Context(), keyOn(2, i), "a", client.InOrder)
					}
					time.Sleep(5 * time.Millisecond)
				}
				for _, s := range all {
					s.want(nil).within(c.limit)
				}
				w.wantTurns(keyOn(1, 0), ids...)
			})
		})
	}
}

func TestReadFollowsTheNewHost(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.Freeze(standin.IP(1))
		defer w.Net.Thaw(standin.IP(1))
		began := time.Now()
		w.Play(standin.Script{Hosting: takenOver(2, 2, began.Add(280*time.Millisecond))})
		if _, err := w.c.Read(w.Context(), "shipment", keyOn(1, 999)); err != nil || time.Since(began) > 400*time.Millisecond {
			w.Errorf("the read ended after %v with the error %v", time.Since(began), err)
		}
	})
}

func TestMovedSendIsInDoubt(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.Freeze(standin.IP(1))
		defer w.Net.Thaw(standin.IP(1))
		script := failing("a", 1, scripted(api.CodeUnknownMessage))
		script.Hosting = takenOver(2, 2, time.Now())
		w.Play(script)
		w.send(w.Context(), keyOn(1, 0), "a", client.InOrder).want(unknown(api.CodeUnknownMessage)).within(400 * time.Millisecond)
	})
}

func TestNewsWithAnOlderTokenIsIgnored(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		asked := 0
		for i, news := range []struct {
			by    int
			token ident.Token
			want  int
		}{{2, 5, 2}, {0, 4, 2}, {0, 6, 0}} {
			w.Play(standin.Script{
				Hosting: takenOver(news.by, news.token, time.Now()),
				Before:  func(node int, _ *api.Send) *api.Error { asked = node; return nil },
			})
			w.send(w.Context(), keyOn(news.by, 0), strconv.Itoa(i), client.InOrder).want(nil)
			w.send(w.Context(), keyOn(1, 0), strconv.Itoa(i), client.InOrder).want(nil)
			if asked != news.want {
				w.Errorf("after node %d had shown token %d, the send went to node %d", news.by, news.token, asked)
			}
		}
	})
}

func TestSlowHostCostsFewEnquiries(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		enquiries, script := 0, failing("a", 1, standin.Hang)
		script.Request = func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/cluster" {
				enquiries++
			}
			return false
		}
		w.Play(script)
		w.send(w.Context(), keyOn(1, 0), "a", client.InOrder).want(nil)
		if enquiries > 12 {
			w.Errorf("one slow answer led to %d enquiries", enquiries)
		}
	})
}
