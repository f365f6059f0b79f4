package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

func TestStatesAreForReadersOfTheirType(t *testing.T) {
	g, _ := guarded(t)
	for _, token := range []string{"send", "read/account"} {
		r, w := httptest.NewRequest("GET", "/v1/states/shipment", nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		if g.ServeHTTP(w, r); w.Code != http.StatusForbidden {
			t.Errorf("%s got %d: %s", token, w.Code, w.Body)
		}
	}
}

func TestOnlyAWebhooksTokenMayBeItsPassword(t *testing.T) {
	c := config(t, new(fake))
	c.Keys, c.Types = grants{}, app.Registry{"order": {Name: "order", Handlers: map[string]*app.Handler{"event": {Open: true, IDFrom: "/id", KeyFrom: "/key"}}}}
	g := gateway.New(c)
	for _, c := range []struct {
		method, path, password string
		want                   int
	}{
		{"POST", "/v1/webhooks/order/event", "send/order", http.StatusOK},
		{"POST", "/v1/webhooks/order/event", "wrong", http.StatusUnauthorized},
		{"POST", "/v1/webhooks/order/event", "read", http.StatusForbidden},
		{"POST", "/v1/webhooks/order/event", "erase", http.StatusForbidden},
		{"POST", "/v1/webhooks/order/event", "send/account", http.StatusForbidden},
		{"GET", "/v1/webhooks/order/event", "send/order", http.StatusOK},
		{"GET", "/v1/webhooks/order/event", "send/account", http.StatusForbidden},
		{"POST", "/v1/actors/order/k/event", "send/order", http.StatusUnauthorized},
	} {
		r, w := httptest.NewRequest(c.method, c.path, strings.NewReader(`{"id": 1, "key": "k"}`)), httptest.NewRecorder()
		r.SetBasicAuth("anybody", c.password)
		if g.ServeHTTP(w, r); w.Code != c.want {
			t.Errorf("%+v got %d: %s", c, w.Code, w.Body)
		}
	}
}
