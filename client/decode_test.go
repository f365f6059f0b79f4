package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/test/must"
)

// showing is a node all of whose states and items are one value, of its release's type.
type showing struct {
	value   atomic.Pointer[any]
	fetches atomic.Int32 // of its outlines
	tells   bool         // it gives its outline with a state, as from cluster version 12
}

func (s *showing) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	value := *s.value.Load()
	shown, outline := must.Get(json.Marshal(value)), members.Of(reflect.TypeOf(value))
	w.Header().Set("Content-Type", "application/json")
	outlines := ""
	if s.tells && r.Header.Get(api.HeaderOutline) != "" {
		outlines = fmt.Sprintf(`,"outlines":[%s]`, members.Encode(reflect.TypeOf(value)).JSON)
	}
	switch path := r.URL.Path; {
	case path == members.Path:
		s.fetches.Add(1)
		_ = json.NewEncoder(w).Encode(members.Program{Outlines: map[string]members.Outline{members.State("ledger"): outline, members.Item("ledger", "all"): outline}})
	case path == "/v1/feed":
		fmt.Fprintf(w, `{"cursor":"c","caught_up":true,"actors":[{"type":"ledger","key":"a","state":%s}],"turns":[{"type":"ledger","key":"b","state":%[1]s}]}`, shown)
	case strings.Contains(path, "/collections/"):
		fmt.Fprintf(w, `{"position":1,"length":2,"items":[{"key":"a","value":%s},{"key":"b","value":%[1]s}]}`, shown)
	case strings.HasPrefix(path, "/v1/actors/"):
		fmt.Fprintf(w, `{"position":1,"state":%s%s}`, shown, outlines)
	default:
		// After an answer that is no node's, the client would close a connection that its next request may have taken.
		w.WriteHeader(http.StatusNotFound)
		_, _ = w.Write(must.Get(api.Encode(api.Errorf(api.CodeNotFound, "no such route"))))
	}
}

// followReleases has one client of S outlive some releases, by each way to read. Only the last has moved the cents.
func followReleases[S any](t *testing.T, releases ...any) {
	for name, read := range map[string]func(*client.Client) (S, error){
		"Read": func(c *client.Client) (S, error) { return client.Read(t.Context(), c, actor.Key[S]("a")) },
		"Items": func(c *client.Client) (none S, _ error) {
			for item, err := range client.Items(t.Context(), c, "a", actor.Collection[S, string, S]("all"), "") {
				return item.Value, err
			}
			return none, nil
		},
		"Feed": func(c *client.Client) (none S, _ error) {
			for page, err := range client.Feed[S](t.Context(), c, client.FeedOptions{UntilCaughtUp: true}) {
				if err != nil {
					return none, err
				}
				none = page.Changes[1].State
			}
			return none, nil
		},
	} {
		node := &showing{}
		node.value.Store(&releases[0])
		server := httptest.NewServer(node)
		c := must.Get(client.New(client.Config{URLs: []string{server.URL}, Types: []actor.Definition{actor.Define[S]("ledger")}}))
		for i, value := range releases {
			node.value.Store(&value)
			got, err := read(c)
			if moved := i == len(releases)-1; moved && !strings.Contains(fmt.Sprint(err), `no field "cents"`) || !moved && (err != nil || !strings.Contains(fmt.Sprint(got), "900")) {
				t.Errorf("%s gives %+v, %v for %+v", name, got, err, value)
			}
			if fetches := node.fetches.Swap(0); fetches > 1 || fetches > 0 && reflect.TypeOf(value) == reflect.TypeFor[S]() {
				t.Errorf("%s has asked for the outlines of %+v %d times", name, value, fetches)
			}
		}
		c.Close()
		server.Close()
	}
}

type (
	firstLedger struct {
		Cents int    `json:"cents,omitempty"`
		Note  string `json:"note,omitempty"`
	}
	doubleLedger struct {
		firstLedger
		Balance int `json:"balance"`
	}
	movedLedger struct {
		Balance int    `json:"balance"`
		Note    string `json:"note,omitempty"`
	}

	// defaulting has an unmarshaler, and deriving a marshaler too, which adds a member.
	defaulting[T any] struct{ Is T }
	deriving[T any]   struct{ Is T }
)

func (d *defaulting[T]) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*struct{ Is T })(d))
}

func (d *deriving[T]) UnmarshalJSON(data []byte) error {
	return (*defaulting[T])(d).UnmarshalJSON(data)
}

func (d deriving[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Is": d.Is, "kind": "ledger"})
}

func init() {
	actor.ByFields[defaulting[int]]()
	actor.ByFields[deriving[int]]()
	actor.ByFields[wired[int]]()
}

func TestNoTypedReadZeroesAMovedField(t *testing.T) {
	first, double, moved := firstLedger{Cents: 900}, doubleLedger{firstLedger{Cents: 900}, 900}, movedLedger{Balance: 900}
	t.Run("in one deploy", func(t *testing.T) { followReleases[firstLedger](t, first, moved) })
	t.Run("in two", func(t *testing.T) { followReleases[firstLedger](t, first, double, moved) })
	t.Run("behind an unmarshaler", func(t *testing.T) {
		followReleases[defaulting[firstLedger]](t, defaulting[firstLedger]{first}, defaulting[doubleLedger]{double}, defaulting[movedLedger]{moved})
	})
	t.Run("behind a marshaler", func(t *testing.T) {
		followReleases[deriving[firstLedger]](t, deriving[firstLedger]{first}, deriving[doubleLedger]{double}, deriving[movedLedger]{moved})
	})
}

// readFrom reads one state through a new client of S.
func readFrom[S any](t *testing.T, node http.Handler) (S, error) {
	server := httptest.NewServer(node)
	defer server.Close()
	c := must.Get(client.New(client.Config{URLs: []string{server.URL}, Types: []actor.Definition{actor.Define[S]("ledger")}}))
	defer c.Close()
	return client.Read(t.Context(), c, actor.Key[S]("a"))
}

func nodeShowing(value any) *showing {
	node := &showing{}
	node.value.Store(&value)
	return node
}

func nodeTelling(value any) *showing {
	node := nodeShowing(value)
	node.tells = true
	return node
}

func TestStateIsJudgedByItsOwnReleasesOutline(t *testing.T) {
	between := func(host, other any) http.Handler {
		balancer := http.NewServeMux()
		balancer.Handle("/", nodeTelling(host))
		balancer.Handle(members.Path, nodeTelling(other))
		return balancer
	}
	if got, err := readFrom[firstLedger](t, between(movedLedger{Balance: 900}, doubleLedger{})); err == nil {
		t.Errorf("900 cents are read as %d", got.Cents)
	}
	if _, err := readFrom[firstLedger](t, between(doubleLedger{}, movedLedger{})); err != nil {
		t.Errorf("a true 0 gives %v", err)
	}
}

// respelt has renamed its Go field, and kept its JSON.
type respelt[Fields any] struct{ Is Fields }

func (respelt[Fields]) MarshalJSON() ([]byte, error) { return []byte(`{"Is":{"kept":1}}`), nil }
func (*respelt[Fields]) UnmarshalJSON([]byte) error  { return nil }

// Its marshaler might as well have left out both the cents and the balance.
func TestRenameBeneathTheSameJSONFailsTheRead(t *testing.T) {
	actor.ByFields[respelt[int]]()
	wantRead[respelt[firstLedger]](t, respelt[movedLedger]{}, `no field "cents"`)
	wantRead[respelt[firstLedger]](t, respelt[doubleLedger]{}, "")
	wantRead[respelt[firstLedger]](t, respelt[noted]{}, "")
}

func TestNewerClientTakesNoDerivedMemberForAMovedField(t *testing.T) {
	if got, err := readFrom[deriving[doubleLedger]](t, nodeShowing(deriving[firstLedger]{firstLedger{Cents: 900}})); err != nil || got.Is.Cents != 900 {
		t.Errorf("it reads %+v, %v", got, err)
	}
}

// aliased has renamed its field, and writes the old name too.
type aliased movedLedger

func (a aliased) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"balance": a.Balance, "cents": a.Balance, "note": a.Note})
}

func (a *aliased) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*movedLedger)(a)) }

func TestAliasHidesNoMovedField(t *testing.T) {
	actor.ByFields[aliased]()
	if got, err := readFrom[aliased](t, nodeShowing(firstLedger{Cents: 900})); !strings.Contains(fmt.Sprint(err), `no field "balance"`) {
		t.Errorf("it reads %+v, %v", got, err)
	}
}

// wired has no field that JSON would see.
type wired[T any] struct {
	is T `store:"is"`
}

func (w wired[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(w.is) }
func (w *wired[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &w.is) }

func TestMarshalerHidesNoMovedField(t *testing.T) {
	first := firstLedger{Cents: 900}
	followReleases[wired[firstLedger]](t, wired[firstLedger]{first}, wired[doubleLedger]{doubleLedger{first, 900}}, wired[movedLedger]{movedLedger{Balance: 900}})
	if got, err := readFrom[wired[doubleLedger]](t, nodeShowing(wired[firstLedger]{first})); err != nil || got.is.Cents != 900 {
		t.Errorf("a newer client reads %+v, %v", got, err)
	}
}

// spentLedger has replaced the cents by a field whose zero means that all are left.
type spentLedger struct {
	Spent int `json:"spent,omitempty"`
}

func TestOmittedFieldHidesNoMovedOne(t *testing.T) {
	type (
		left struct {
			Cents int `json:"cents"`
		}
		newer struct {
			Cents int           `json:"cents"`
			Fee   int           `json:"fee"`
			Note  actor.Dropped `json:"note,omitzero"`
		}
	)
	followReleases[left](t, left{900}, spentLedger{})
	followReleases[deriving[left]](t, deriving[left]{left{900}}, deriving[spentLedger]{})
	followReleases[wired[left]](t, wired[left]{left{900}}, wired[spentLedger]{})
	if _, err := readFrom[left](t, nodeShowing(firstLedger{})); err != nil {
		t.Errorf("a field that is now omitted gives %v", err)
	}
	if got, err := readFrom[newer](t, nodeShowing(firstLedger{Cents: 900, Note: "n"})); err != nil || got.Cents != 900 {
		t.Errorf("a newer client reads %+v, %v", got, err)
	}
}

// varyingly adds a member that is never the same twice.
type varyingly[T any] struct{ Is T }

var showings atomic.Int64

func (n varyingly[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Is": n.Is, "showing": showings.Add(1)})
}

func (n *varyingly[T]) UnmarshalJSON(data []byte) error {
	return (*defaulting[T])(n).UnmarshalJSON(data)
}

func TestNewerClientTakesNoVaryingMemberForAMovedField(t *testing.T) {
	actor.ByFields[varyingly[int]]()
	if got, err := readFrom[varyingly[doubleLedger]](t, nodeShowing(varyingly[firstLedger]{firstLedger{Cents: 900}})); err != nil || got.Is.Cents != 900 {
		t.Errorf("it reads %+v, %v", got, err)
	}
}
