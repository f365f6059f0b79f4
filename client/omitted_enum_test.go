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
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/test/must"
)

type (
	tide      int
	tideReply struct {
		Tide tide `json:",omitempty"`
	}
	askTide struct{}
)

func (t tide) MarshalText() ([]byte, error) { return []byte([]string{"low", "high"}[t]), nil }

func (t *tide) UnmarshalText(text []byte) error {
	known, ok := map[string]tide{"low": 0, "high": 1}[string(text)]
	if !ok {
		return fmt.Errorf("no tide %s", text)
	}
	*t = known
	return nil
}

func (askTide) Answer(*actor.Turn[firstLedger]) (tideReply, error) { return tideReply{}, nil }

// tideAsker asks a node whose replies omit their enum. The node says of its host what describe returns.
func tideAsker(t *testing.T, token *atomic.Int32, describe func() members.Tenure) (ask func(key string) error) {
	node := http.NewServeMux()
	node.Handle("/", nodeShowing(firstLedger{}))
	node.HandleFunc("/v1/batch", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"results":[{"status":200,"position":1,"token":%d,"reply":{}}]}`, token.Load())
	})
	node.HandleFunc(members.Path, func(w http.ResponseWriter, _ *http.Request) {
		outlines := map[string]members.Outline{members.Reply("ledger", "ask"): members.Of(reflect.TypeFor[tideReply]())}
		host := describe()
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(members.Program{Outlines: outlines, Gated: host.GatedFrom != 0, Host: host})
	})
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	types := []actor.Definition{actor.Define("ledger", actor.OnQuestion[askTide]("ask"))}
	c := must.Get(client.New(client.Config{URLs: []string{server.URL}, AttemptTimeout: time.Minute, Types: types}))
	t.Cleanup(func() { c.Close() })
	return func(key string) error {
		_, err := client.Ask(t.Context(), c, "1", actor.Key[firstLedger](key), askTide{})
		return err
	}
}

var allSlices = ident.Range{End: ident.Slices}

func TestOmittedEnumIsReadOnlyIfAHostSpeaksForItsToken(t *testing.T) {
	var token atomic.Int32
	token.Store(5)
	for name, c := range map[string]struct {
		host members.Tenure
		want error
	}{
		"its own host":                   {members.Tenure{Slices: allSlices, Token: 5}, nil},
		"a later host, which is gated":   {members.Tenure{Slices: allSlices, Token: 6, GatedFrom: 5}, nil},
		"a later host at version 12":     {members.Tenure{Slices: allSlices, Token: 6}, client.ErrBadReply},
		"the first host at version 13":   {members.Tenure{Slices: allSlices, Token: 6, GatedFrom: 6}, client.ErrBadReply},
		"a node of the previous release": {members.Tenure{}, client.ErrBadReply},
	} {
		if err := tideAsker(t, &token, func() members.Tenure { return c.host })("a"); !errors.Is(err, c.want) {
			t.Errorf("by the word of %s it ends with %v", name, err)
		}
	}
}

// The host of token 2 was running as the version rose, and is recorded only after the client has seen a gated cluster.
func TestOmittedEnumIsNotReadFromANewHostWhoseRepliesAreDisputed(t *testing.T) {
	var token, fetches atomic.Int32
	token.Store(1)
	ask := tideAsker(t, &token, func() members.Tenure {
		fetches.Add(1)
		if token.Load() == 2 {
			return members.Tenure{Slices: allSlices, Token: 2, Disputed: true}
		}
		return members.Tenure{Slices: allSlices, Token: 1, GatedFrom: 1}
	})

	for i := range 20 {
		must.Do(t, ask(fmt.Sprint(i)))
	}
	if got := fetches.Load(); got != 2 {
		t.Errorf("the first answers of one host have cost %d requests", got)
	}
	token.Store(2)
	if err := ask("next"); !errors.Is(err, client.ErrBadReply) {
		t.Errorf("the new host's reply ends with %v", err)
	}
}
