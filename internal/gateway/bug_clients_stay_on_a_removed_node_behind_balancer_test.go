package gateway_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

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
