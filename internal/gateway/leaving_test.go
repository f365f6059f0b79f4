package gateway_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// refusing fails every send and read with one code.
type refusing struct {
	gateway.Actors
	code api.Code
}

func (r refusing) Send(sends []*api.Send, _ time.Time, done func(int, api.Result)) {
	for i := range sends {
		done(i, api.Result{Err: api.Errorf(r.code, "scripted")})
	}
}

func (r refusing) Read(_ ident.Actor, _ api.Caller, _ *api.Writers, _ time.Time, done func(api.ReadResult)) {
	done(api.ReadResult{Err: api.Errorf(r.code, "scripted")})
}

// Behind a load balancer, only a new connection can lead to another node.
func TestBugClientStaysOnCutOffNode(t *testing.T) {
	for code, want := range map[api.Code]string{api.CodeMinority: "close", api.CodeUnavailable: "", api.CodeOverloaded: ""} {
		c := config(t, new(fake))
		c.Actors = refusing{c.Actors, code}
		g := gateway.New(c)
		for line, body := range map[string]string{pay: `{}`, "POST /v1/batch": batchOf(entry("box", "a")), "GET /v1/actors/shipment/box": ""} {
			if got := call(g, line, body, withID...).Header().Get("Connection"); got != want {
				t.Errorf("after %s, %s has Connection: %q", code, line, got)
			}
		}
	}
}

type removed struct{ *fake }

func (removed) Standing() api.Standing {
	return api.Standing{Node: "n1", Waiting: "this node was removed from the cluster"}
}

func TestBugClientsStayOnARemovedNodeBehindBalancer(t *testing.T) {
	f := new(fake)
	c := config(t, f)
	c.Actors, c.Cluster = refusing{c.Actors, api.CodeUnavailable}, removed{f}
	g := gateway.New(c)
	for line, body := range map[string]string{pay: `{}`, "POST /v1/batch": batchOf(entry("box", "a")), "GET /v1/actors/shipment/box": ""} {
		if got := call(g, line, body, withID...).Header().Get("Connection"); got != "close" {
			t.Errorf("%s has Connection: %q", line, got)
		}
	}
}
