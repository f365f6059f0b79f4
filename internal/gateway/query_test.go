package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/gateway"
)

func TestAListingPassesOverNoParameter(t *testing.T) {
	g := gateway.New(config(t, new(fake)))
	for _, path := range []string{
		"/v1/states/TYPE?prefix=eu-", "/v1/actors/TYPE?prefx=eu-", "/v1/actors/TYPE?prefix=eu-&prefix=us-",
		"/v1/actors/TYPE/a/collections/c?prefix=a", "/v1/actors/TYPE/a/history?after=3",
		"/v1/mail?type=a", "/v1/parked?actor=a", "/v1/refused?actor=a", "/v1/calls?service=bank",
		"/v1/calls/keys?service=bank", "/v1/usage?type=a", "/v1/values/old?type=a", "/v1/turns?actor=a",
	} {
		w := call(g, "GET "+strings.Replace(path, "TYPE", "shipment", 1), "")
		if w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "is unknown") {
			t.Errorf("%s got %d: %s", path, w.Code, w.Body)
		}
	}
}
