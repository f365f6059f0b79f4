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

// The host of token 2 was running as the version rose, and is recorded only after the client has seen a gated cluster.
func TestOmittedEnumIsNotReadFromANewHostWhoseRepliesAreDisputed(t *testing.T) {
	var token, fetches atomic.Int32
	token.Store(1)
	node := http.NewServeMux()
	node.Handle("/", nodeShowing(firstLedger{}))
	node.HandleFunc("/v1/batch", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"results":[{"status":200,"position":1,"token":%d,"reply":{}}]}`, token.Load())
	})
	node.HandleFunc(members.Path, func(w http.ResponseWriter, _ *http.Request) {
		fetches.Add(1)
		outlines := map[string]members.Outline{members.Reply("ledger", "ask"): members.Of(reflect.TypeFor[tideReply]())}
		p := members.Program{Outlines: outlines, Gated: true, GatedFrom: 1}
		if token.Load() == 2 {
			p = members.Program{Outlines: outlines, Disputed: true}
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(p)
	})
	server := httptest.NewServer(node)
	defer server.Close()
	types := []actor.Definition{actor.Define("ledger", actor.OnQuestion[askTide]("ask"))}
	c := must.Get(client.New(client.Config{URLs: []string{server.URL}, AttemptTimeout: time.Minute, Types: types}))
	defer c.Close()
	ask := func(key string) error {
		_, err := client.Ask(t.Context(), c, "1", actor.Key[firstLedger](key), askTide{})
		return err
	}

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
