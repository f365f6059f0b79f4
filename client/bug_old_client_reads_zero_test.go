//go:build openbugs

package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/test/must"
)

type askLedger struct{}

func (askLedger) Answer(t *actor.Turn[firstLedger]) (firstLedger, error) { return firstLedger{}, nil }

// askFrom gets a reply from a node that gives the outlines of some release.
func askFrom(t *testing.T, reply string, outlined any) (firstLedger, error) {
	node := http.NewServeMux()
	node.Handle("/", nodeShowing(outlined))
	node.HandleFunc("/v1/batch", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"results":[{"status":200,"position":1,"token":1,"duplicate":false,"reply":%s}]}`, reply)
	})
	node.HandleFunc(members.Path, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(members.Program{Outlines: map[string]members.Outline{members.Reply("ledger", "ask"): members.Of(reflect.TypeOf(outlined))}})
	})
	server := httptest.NewServer(node)
	defer server.Close()
	c := must.Get(client.New(client.Config{URLs: []string{server.URL}, Types: []actor.Definition{actor.Define("ledger", actor.OnQuestion[askLedger]("ask"))}}))
	defer c.Close()
	got, err := client.Ask(t.Context(), c, "1", actor.Key[firstLedger]("a"), askLedger{})
	if err != nil && !errors.Is(err, client.ErrBadReply) {
		t.Fatal(err)
	}
	return got, err
}

func TestBugReplyIsJudgedByItsOwnReleasesOutline(t *testing.T) {
	if got, err := askFrom(t, `{"balance":900}`, doubleLedger{}); err == nil {
		t.Errorf("900 cents are read as %d", got.Cents)
	}
}

// spelt has the same fields for any Name, which only its methods use.
type (
	spelt[Name any] struct {
		cents int `store:"cents"`
	}
	asCents   struct{}
	asBalance struct{}
)

func (s spelt[Name]) MarshalJSON() ([]byte, error) {
	if s.cents == 0 {
		return []byte("{}"), nil
	}
	return json.Marshal(map[string]int{reflect.TypeFor[Name]().Name(): s.cents})
}

func (s *spelt[Name]) UnmarshalJSON(data []byte) error {
	var all map[string]int
	defer func() { s.cents = all[reflect.TypeFor[Name]().Name()] }()
	return json.Unmarshal(data, &all)
}

func TestBugMemberThatAMarshalerRenamesIsMissed(t *testing.T) {
	actor.ByFields[spelt[asCents]]()
	if got, err := readFrom[spelt[asCents]](t, nodeTelling(spelt[asBalance]{900})); err == nil {
		t.Errorf("900 cents are read as %d", got.cents)
	}
}

func TestBugOmittedFieldHidesNoMovedOneThatIsOmittedToo(t *testing.T) {
	if got, err := askFrom(t, `{}`, spentLedger{}); err == nil {
		t.Errorf("with none spent, 900 cents are read as %d", got.Cents)
	}
}

// These keep their number in a struct that has no marshaler of its own.
type (
	nestedCents   struct{ Sum innerCents }
	nestedBalance struct{ Sum innerBalance }
)

func (m nestedCents) MarshalJSON() ([]byte, error)   { return showCents(m.Sum.cents) }
func (m *nestedCents) UnmarshalJSON(b []byte) error  { return takeCents(b, &m.Sum.cents) }
func (m nestedBalance) MarshalJSON() ([]byte, error) { return showBalance(m.Sum.balance) }

func TestBugInnerStructHidesNoMovedField(t *testing.T) {
	actor.ByFields[nestedCents]()
	if got, err := readFrom[nestedCents](t, nodeTelling(nestedBalance{innerBalance{900}})); err == nil {
		t.Errorf("900 cents are read as %d", got.Sum.cents)
	}
}
