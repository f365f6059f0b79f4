package gateway_test

import (
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// memberOf is a node in the cluster with this id, or in none.
type memberOf struct {
	*fake
	id string
}

func (m *memberOf) Standing() api.Standing { return api.Standing{ID: m.id} }

func TestRequestForAnotherClusterIsNotServed(t *testing.T) {
	node := &memberOf{fake: new(fake)}
	cfg := config(t, node.fake)
	cfg.Cluster = node
	g := gateway.New(cfg)
	const send = "POST /v1/actors/shipment/box/payment"
	expectAll := func(status int, code api.Code) {
		t.Helper()
		for line, body := range map[string]string{
			send: `{"cents":1}`, "POST /v1/batch": batchOf(entry("box", "a")), "GET /v1/actors/shipment/box": "", "GET /v1/cluster/routes": "",
		} {
			expectProblem(t, call(g, line, body, api.HeaderID, "a", api.HeaderCluster, "theirs").Result(), status, code)
		}
	}
	expectAll(http.StatusServiceUnavailable, api.CodeUnavailable)
	node.id = "ours"
	expectAll(http.StatusMisdirectedRequest, api.CodeWrongCluster)
	if len(node.sends) > 0 {
		t.Errorf("it handed on %v", node.sends)
	}

	for _, headers := range [][]string{{api.HeaderID, "a"}, {api.HeaderID, "a", api.HeaderCluster, "ours"}} {
		if w := call(g, send, `{"cents":1}`, headers...); w.Code != http.StatusOK || w.Header().Get(api.HeaderCluster) != "ours" {
			t.Errorf("with %q it answered %d, %v", headers, w.Code, w.Header())
		}
	}
}
