package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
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
	gated   bool
}

func askerOf(t *testing.T, reply string, outlined any) *asker {
	a, node := &asker{t: t}, http.NewServeMux()
	a.value.Store(&outlined)
	node.Handle("/", nodeShowing(firstLedger{}))
	node.HandleFunc("/v1/batch", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"results":[{"status":200,"position":1,"token":1,"duplicate":false,"reply":%s}]}`, reply)
	})
	node.HandleFunc(members.Path, func(w http.ResponseWriter, _ *http.Request) {
		a.fetches.Add(1)
		w.Header().Set("Content-Type", "application/json")
		if release := *a.value.Load(); release != nil {
			_ = json.NewEncoder(w).Encode(members.Program{Gated: a.gated, Outlines: map[string]members.Outline{members.Reply("ledger", "ask"): members.Of(reflect.TypeOf(release))}})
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

func (a *asker) ask() (firstLedger, error) {
	got, err := client.Ask(a.t.Context(), a.c, "1", actor.Key[firstLedger]("a"), askLedger{})
	if err != nil && !errors.Is(err, client.ErrBadReply) {
		a.t.Fatal(err)
	}
	return got, err
}

// From cluster version 13 the gate on deploys sees to it that what a reply omits keeps its meaning.
func TestRepliesThatOnlyOmitFieldsNeedOneOutlineOnceReleasesAreGated(t *testing.T) {
	for gated, want := range map[bool]int32{true: 1, false: 3} {
		a := askerOf(t, `{}`, firstLedger{})
		a.gated = gated
		for range 3 {
			if _, err := a.ask(); err != nil {
				t.Fatal(err)
			}
		}
		if got := a.fetches.Load(); got != want {
			t.Errorf("gated %t: it has made %d requests for outlines", gated, got)
		}
	}
}

func TestReplyWithAnUnknownMemberIsReadOnlyIfAnOutlineAccountsForIt(t *testing.T) {
	for release, sound := range map[any]bool{doubleLedger{}: true, movedLedger{}: false, firstLedger{}: false, nil: false} {
		if got, err := askerOf(t, `{"balance":900}`, release).ask(); (err == nil) != sound {
			t.Errorf("by the outline of a %T it gives %+v, %v", release, got, err)
		}
	}
}
