package memcluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// berthMode is an enum with the names of some release.
type (
	berthMode[Names modeNames] int
	modeNames                  interface{ names() []string }

	bookedFirst struct{}
	draftLast   struct{}
	draftFirst  struct{}
)

func (bookedFirst) names() []string { return []string{"booked", "held"} }
func (draftLast) names() []string   { return []string{"booked", "held", "draft"} }
func (draftFirst) names() []string  { return []string{"draft", "booked", "held"} }

func (m berthMode[N]) MarshalText() ([]byte, error) { return []byte((*new(N)).names()[m]), nil }

func (m *berthMode[N]) UnmarshalText(text []byte) error {
	*m = berthMode[N](slices.Index((*new(N)).names(), string(text)))
	if *m < 0 {
		return fmt.Errorf("no mode %s", text)
	}
	return nil
}

type (
	quay struct{}
	// bookBerth answers with the zero of its reply.
	bookBerth[Body, Reply any] struct{ With Body }
	omittedMode[N modeNames]   struct {
		Mode berthMode[N] `json:",omitempty"`
	}
)

func (bookBerth[Body, Reply]) Answer(*actor.Turn[quay]) (zero Reply, _ error) { return zero, nil }

func quays[Body, Reply any]() []actor.Definition {
	return []actor.Definition{actor.Define("quay", actor.OnQuestion[bookBerth[Body, Reply]]("book"))}
}

func restartWith(n *memcluster.Node, types []actor.Definition) {
	_ = n.Stop()
	n.Config.Types = must.Get(actor.Registry(types...))
	n.Start()
	time.Sleep(15 * time.Second)
}

func TestReleaseThatChangesWhatClientsOmitIsRefused(t *testing.T) {
	type (
		left struct {
			Cents int `json:",omitempty"`
		}
		both struct {
			Cents, Spent int `json:",omitempty"`
		}
		spent struct {
			Spent int `json:",omitempty"`
		}
		booked = omittedMode[bookedFirst]
	)
	for name, c := range map[string]struct {
		first, sound, bad []actor.Definition
		says              string
	}{
		"an enum of a message": {quays[booked, int](), quays[omittedMode[draftLast], int](), quays[omittedMode[draftFirst], int](), "quay/body/book@"},
		"an enum of a reply":   {quays[int, booked](), quays[int, omittedMode[draftLast]](), quays[int, omittedMode[draftFirst]](), "quay/reply/book@"},
		"a field of a reply":   {quays[int, left](), quays[int, both](), quays[int, spent](), `lost the field "cents"`},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, c.first, func(t *testing.T, cluster *memcluster.Cluster) {
				cluster.Found(3)
				d := deployRun{cluster, t}
				restartWith(d.Nodes[1], c.sound)
				restartWith(d.Nodes[2], c.bad)
				if err := d.Nodes[2].Stop(); !errors.Is(err, gate.ErrRefused) || !strings.Contains(err.Error(), c.says) {
					t.Fatalf("the bad release ended with %v", err)
				}
				restartWith(d.Nodes[2], c.first)
				d.wantReady(0, d.Nodes...)
				_, err := d.Client.Send(t.Context(), client.Message{Type: "quay", Key: "a", Name: "book", Body: []byte("{}")})
				d.Must(err)
			})
		})
	}
}

func TestReplyLosesAFieldOnceItsEarlierFormIsRetired(t *testing.T) {
	type both struct{ Cents, Amount int }
	memcluster.Run(t, quays[int, inCents](), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1)
		d, n := deployRun{c, t}, c.Nodes[0]
		_, text := n.Get("/v1/schemas")
		forms := must.Get(gate.Parse(text)).Clients
		order := fmt.Sprintf(`{"schema":%q}`, forms[len(forms)-1].Called)
		if status, body := d.post(n, "/v1/schemas/forget", order); status != http.StatusConflict {
			t.Errorf("to forget the node's own form gives %d: %s", status, body)
		}
		restartWith(n, quays[int, both]())
		if status, body := d.post(n, "/v1/schemas/forget", order); status != http.StatusOK {
			t.Errorf("to forget the earlier form gives %d: %s", status, body)
		}
		restartWith(n, quays[int, asAmount]())
		d.wantReady(0, n)
	})
}

func TestFormsForClientsAreRecordedOnceTheVersionHasRisen(t *testing.T) {
	memcluster.Run(t, quays[int, inCents](), func(t *testing.T, c *memcluster.Cluster) {
		wantForms := func(want int) {
			t.Helper()
			_, text := c.Nodes[0].Get("/v1/schemas")
			if forms := must.Get(gate.Parse(text)).Clients; len(forms) != want {
				t.Errorf("the record has %d forms, and not %d", len(forms), want)
			}
		}
		foundAtVersion12(c)
		wantForms(0)
		raiseVersion(c)
		wantForms(2)
	})
}

// Before version 13 the gate has no record of replies, so the client must find that out.
func TestClientDoesNotMisreadAReplyThatChangedBeforeVersion13(t *testing.T) {
	type booked = omittedMode[bookedFirst]
	memcluster.Run(t, quays[int, booked](), func(t *testing.T, c *memcluster.Cluster) {
		foundAtVersion12(c)
		for _, n := range c.Nodes {
			restartWith(n, quays[int, omittedMode[draftFirst]]())
			if err := n.Stop(); errors.Is(err, gate.ErrRefused) {
				return
			}
			n.Start()
		}
		raiseVersion(c)
		got, err := client.Ask(t.Context(), c.Client, "1", actor.Key[quay]("a"), bookBerth[int, booked]{})
		if err == nil {
			t.Errorf("the reply draft is read as %s", must.Get(got.Mode.MarshalText()))
		} else if !errors.Is(err, client.ErrBadReply) {
			t.Fatal(err)
		}
	})
}

// askMode is the name of the mode in a reply, or empty if the client cannot read that.
func askMode[N modeNames](t *testing.T, c *memcluster.Cluster, id string) string {
	t.Helper()
	return askModeOf[N](t, c, "a", id)
}

func askModeOf[N modeNames](t *testing.T, c *memcluster.Cluster, key actor.Key[quay], id string) string {
	t.Helper()
	got, err := client.Ask(t.Context(), c.Client, id, key, bookBerth[int, omittedMode[N]]{})
	if errors.Is(err, client.ErrBadReply) {
		return ""
	}
	c.Must(err)
	return string(must.Get(got.Mode.MarshalText()))
}

// Before version 13 the gate has no record of replies, and a receipt does not say which release wrote its reply.
func TestOmittedEnumIsReadOnlyFromRepliesOfVersion13(t *testing.T) {
	type draft = omittedMode[draftFirst]
	memcluster.Run(t, quays[int, draft](), func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.Types = must.Get(actor.Registry(quays[int, omittedMode[bookedFirst]]()...))
		}
		foundAtVersion12(c)
		old := must.Get(client.EncodeQuestion(c.Client, "1", "a", bookBerth[int, draft]{}))
		must.Get(c.Client.Send(t.Context(), old))
		deploy := func() {
			for _, n := range c.Nodes {
				restartWith(n, quays[int, draft]())
			}
		}
		want := func(id, want string) {
			t.Helper()
			if got := askMode[draftFirst](t, c, id); got != want {
				t.Errorf("the reply to %s is read as %q, and not %q", id, got, want)
			}
		}
		deploy()
		want("1", "")
		want("first", "draft")
		raiseVersion(c)
		want("1", "")
		want("2", "draft")
		deploy()
		want("1", "")
		want("2", "draft")
		if ack := must.Get(c.Client.Send(t.Context(), old)); !ack.Duplicate || string(ack.Reply) != "{}" {
			t.Errorf("a repeat that reads no reply gets %+v", ack)
		}
	})
}

// Two releases run side by side as the version rises, so the gate records both.
func TestOmittedEnumIsNotReadWhileRecordedRepliesDisagree(t *testing.T) {
	memcluster.Run(t, quays[int, omittedMode[bookedFirst]](), func(t *testing.T, c *memcluster.Cluster) {
		foundAtVersion12(c)
		restartWith(c.Nodes[1], quays[int, omittedMode[draftFirst]]())
		raiseVersion(c)
		if got := askMode[bookedFirst](t, c, "1"); got != "" {
			t.Errorf("either release may have written the reply, and it is read as %s", got)
		}
		key := "a"
		for hostOfQuay(c, key) != c.Nodes[1].Config.Name {
			key += "a"
		}
		askModeOf[bookedFirst](t, c, actor.Key[quay](key), "2")
		c.Must(c.Nodes[1].Stop())
		askThroughFirstNode(c, quays[int, omittedMode[bookedFirst]]())
		if got := askModeOf[bookedFirst](t, c, actor.Key[quay](key), "2"); got != "" {
			t.Errorf("the other release has written the reply, and its repeat is read as %s", got)
		}
	})
}

// In the middle of a deploy, a balancer leads to a node of the earlier build, whose outline says nothing of the later.
func TestOmittedEnumIsJudgedByItsOwnHostInADeployAtVersion12(t *testing.T) {
	booked := quays[int, omittedMode[bookedFirst]]()
	memcluster.Run(t, booked, func(t *testing.T, c *memcluster.Cluster) {
		foundAtVersion12(c)
		for _, n := range c.Nodes[1:] {
			restartWith(n, quays[int, omittedMode[draftFirst]]())
		}
		askThroughFirstNode(c, booked)
		for i := range 30 {
			key, want := fmt.Sprint("quay", i), ""
			if hostOfQuay(c, key) == c.Nodes[0].Config.Name {
				want = "booked"
			}
			if got := askModeOf[bookedFirst](t, c, actor.Key[quay](key), "1"); got != want {
				t.Fatalf("the reply of %s is read as %q, and not %q", hostOfQuay(c, key), got, want)
			}
		}
	})
}

func TestOmittedEnumOfAnUnchangedProgramIsReadThroughABalancerAtVersion12(t *testing.T) {
	booked := quays[int, omittedMode[bookedFirst]]()
	memcluster.Run(t, booked, func(t *testing.T, c *memcluster.Cluster) {
		foundAtVersion12(c)
		askThroughFirstNode(c, booked)
		for round, n := range c.Nodes {
			restartWith(n, booked)
			for i := range 60 { // each twice
				if got := askModeOf[bookedFirst](t, c, actor.Key[quay](fmt.Sprint(i/2)), fmt.Sprint(round)); got != "booked" {
					t.Fatalf("reply %d of round %d is read as %q", i, round, got)
				}
			}
		}
	})
}

func askThroughFirstNode(c *memcluster.Cluster, types []actor.Definition) {
	balancer := func(ctx context.Context, _ string) (net.Conn, error) {
		return c.Net.Host("10.0.1.1").Dial(ctx, "10.0.0.1:80")
	}
	c.Client.Close()
	c.Client = must.Get(client.New(client.Config{URLs: []string{"http://balancer"}, Types: types, Dial: balancer}))
}

func hostOfQuay(c *memcluster.Cluster, key string) string {
	var p api.Placement
	_, body := c.Nodes[0].Get("/v1/actors/quay/" + key + "/placement")
	c.Must(json.Unmarshal([]byte(body), &p))
	if p.Host == "" {
		c.Must(fmt.Errorf("no host in %s", body))
	}
	return p.Host
}
