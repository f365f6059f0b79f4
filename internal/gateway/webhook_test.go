package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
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

func TestHalfAnEmojiIsRefusedOnlyWhereItIsRead(t *testing.T) {
	type event struct {
		Note  string
		Lines []struct{ Name string }
		Extra any
	}
	passesOver := func(path []string) bool { return !clientjson.MayRead(reflect.TypeFor[event](), path) }
	c := config(t, new(fake))
	c.Types = app.Registry{"order": {Name: "order", Handlers: map[string]*app.Handler{
		"event": {Open: true, IgnoresUnknown: true, PassesOver: passesOver, IDFrom: "/id", KeyFrom: "/key"},
		"plain": {Open: true, IgnoresUnknown: true, PassesOver: passesOver},
	}}}
	g := gateway.New(c)
	for members, taken := range map[string]bool{
		`"id": "1", "preview": "a\ud83d", "b\ude00": {"c": ["\ud83d"]}`: true,
		`"id": "1", "lines": [{"name": "a", "preview": "\ud83d"}]`:      true,
		`"id": "1", "preview": "\ud83d", "note": "\ud83d"`:              false,
		`"id": "1", "preview": "\ud83d",`:                               false,
		`"id": "1", "lines": [{"name": "\ud83d"}]`:                      false,
		`"id": "1", "extra": {"\ud83d": 1}`:                             false,
		`"id": "\ud83d"`:                                                false,
	} {
		body := `{"key": "k", ` + members + `}`
		doors := map[string]string{"/v1/webhooks/order/event": body, "/v1/batch": `{"sends": [{"type": "order", "message": "event", "body": ` + body + `}]}`}
		if strings.Contains(members, `"1"`) {
			doors["/v1/actors/order/k/plain"] = body
		}
		for path, body := range doors {
			r, w := httptest.NewRequest("POST", path, strings.NewReader(body)), httptest.NewRecorder()
			if path != "/v1/batch" {
				r.Header.Set("Idempotency-Key", "1")
			}
			if g.ServeHTTP(w, r); strings.Contains(w.Body.String(), `"invalid"`) == taken || taken && w.Code != http.StatusOK {
				t.Errorf("%s to %s got %d: %s", body, path, w.Code, w.Body)
			}
		}
	}
}
