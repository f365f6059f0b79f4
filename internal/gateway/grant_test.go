package gateway_test

import (
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// oneGrant gives every token the same.
type oneGrant struct {
	grants
	now api.Grant
}

func (k *oneGrant) Grant(string) *api.Grant { return new(k.now) }

func payerOf(t *testing.T, prefix string) (*gateway.Gateway, *fake, *oneGrant) {
	f, keys := new(fake), &oneGrant{now: api.Grant{Roles: []api.Role{api.RoleSend}, Messages: []string{"payment"}, KeyPrefixes: []string{prefix}}}
	c := config(t, f)
	c.Keys = keys
	return gateway.New(c), f, keys
}

func TestLimitsAreCheckedInsideAFrame(t *testing.T) {
	g, f, _ := payerOf(t, "a")
	frame := api.BeginFrame(nil, 3)
	for _, s := range []api.Send{{Key: "a", Message: "payment"}, {Key: "b", Message: "payment"}, {Key: "a", Message: "customs_fee"}} {
		s.Type, s.ID, s.Body = "shipment", "1", []byte("{}")
		frame = s.AppendFrame(frame)
	}
	var forbidden []bool
	answer := call(g, "POST /v1/batch", string(frame), "Content-Type", api.FrameType).Body.Bytes()
	err := api.DecodeResults(answer, 3, func(_ int, _ api.Ack, e *api.Error) {
		forbidden = append(forbidden, e != nil && e.Code == api.CodeForbidden)
	})
	if err != nil || !slices.Equal(forbidden, []bool{false, true, true}) || len(f.sends) != 1 {
		t.Errorf("forbidden: %v (%v), and %d sends went on", forbidden, err, len(f.sends))
	}
}

func TestOnlyAReaderIsToldWhyAHandlerFailed(t *testing.T) {
	const key = "fail:handler_failed"
	send := api.Send{Type: "shipment", Key: key, Message: "payment", ID: "1", Body: []byte("{}")}
	doors := [][]string{
		{"POST /v1/actors/shipment/" + key + "/payment", "{}", api.HeaderID, "1"},
		{"POST /v1/batch", `{"sends":[{"type":"shipment","key":"` + key + `","message":"payment","id":"1","body":{}}]}`},
		{"POST /v1/batch", string(send.AppendFrame(api.BeginFrame(nil, 1))), "Content-Type", api.FrameType},
	}
	for _, roles := range [][]api.Role{{api.RoleSend}, {api.RoleSend, api.RoleErase}, {api.RoleSend, api.RoleRead}, {api.RoleAdmin}} {
		g, _, keys := payerOf(t, "fail")
		keys.now.Roles = roles
		for _, door := range doors {
			answer := call(g, door[0], door[1], door[2:]...).Body.String()
			if !strings.Contains(answer, "handler_failed") || strings.Contains(answer, "as asked") != keys.now.Has(api.RoleRead) {
				t.Errorf("%s with %s: %q", door[0], roles, answer)
			}
		}
	}
}

// meanwhile is an empty reader that does something when it is read.
type meanwhile func()

func (do meanwhile) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

func TestSendIsRefusedIfItsTokenIsNarrowedWhileItsBodyArrives(t *testing.T) {
	g, f, keys := payerOf(t, "a")
	body, w := io.MultiReader(meanwhile(func() { keys.now.KeyPrefixes = []string{"ab"} }), strings.NewReader("{}")), httptest.NewRecorder()
	r := httptest.NewRequest("POST", "/v1/actors/shipment/a/payment", body)
	r.Header.Set(api.HeaderID, "1")
	if g.ServeHTTP(w, r); w.Code != 403 || len(f.sends) != 0 {
		t.Errorf("got %d, and %d sends went on", w.Code, len(f.sends))
	}
}

func TestLimitsHoldWhileTheNodeOpens(t *testing.T) {
	g, _, keys := payerOf(t, "a")
	for _, path := range []string{"b/payment", "a/customs_fee"} {
		expectProblem(t, call(gateway.NewFront(g.Types, keys), "POST /v1/actors/shipment/"+path, "{}").Result(), 403, api.CodeForbidden)
	}
}
