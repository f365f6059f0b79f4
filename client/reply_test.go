package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/test/must"
)

type askLedger struct{}

func (askLedger) Answer(t *actor.Turn[firstLedger]) (firstLedger, error) { return firstLedger{}, nil }

// asker is a client whose node always has one reply, and gives the outlines of some release.
type asker struct {
	showing // the release, or nil if the outlines are forbidden
	t       *testing.T
	c       *client.Client
	token   atomic.Uint64
}

func askerOf(t *testing.T, reply string, outlined any) *asker {
	a, node := &asker{t: t}, http.NewServeMux()
	a.deploy(outlined)
	node.Handle("/", nodeShowing(firstLedger{}))
	node.HandleFunc("/v1/batch", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"results":[{"status":200,"position":1,"token":%d,"duplicate":false,"reply":%s}]}`, a.token.Load(), reply)
	})
	node.HandleFunc(members.Path, func(w http.ResponseWriter, _ *http.Request) {
		a.fetches.Add(1)
		w.Header().Set("Content-Type", "application/json")
		if release := *a.value.Load(); release != nil {
			_ = json.NewEncoder(w).Encode(members.Program{Outlines: map[string]members.Outline{members.Reply("ledger", "ask"): members.Of(reflect.TypeOf(release))}})
			return
		}
		w.WriteHeader(http.StatusForbidden)
		_, _ = w.Write(must.Get(api.Encode(api.Errorf(api.CodeForbidden, "no"))))
	})
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	a.c = must.Get(client.New(client.Config{URLs: []string{server.URL}, AttemptTimeout: time.Minute, Types: []actor.Definition{actor.Define("ledger", actor.OnQuestion[askLedger]("ask"))}}))
	t.Cleanup(func() { a.c.Close() })
	return a
}

func (a *asker) deploy(release any) {
	a.value.Store(&release)
	a.token.Add(1)
}

func (a *asker) ask() (firstLedger, error) {
	got, err := client.Ask(a.t.Context(), a.c, "1", actor.Key[firstLedger]("a"), askLedger{})
	if err != nil && !errors.Is(err, client.ErrBadReply) {
		a.t.Fatal(err)
	}
	return got, err
}

func TestReplyHidesNoMoveBetweenOmittedFields(t *testing.T) {
	a := askerOf(t, `{}`, nil)
	for _, release := range []any{firstLedger{}, doubleLedger{}, nil, spentLedger{}, firstLedger{}} {
		a.deploy(release)
		moved := release == spentLedger{}
		for range 3 {
			if _, err := a.ask(); (err != nil) != moved {
				t.Errorf("the empty reply of a %T gives the error %v", release, err)
			}
		}
		if asked := a.fetches.Swap(0); !moved && asked != 1 {
			t.Errorf("for one host of a %T the outlines are fetched %d times", release, asked)
		}
	}
}
