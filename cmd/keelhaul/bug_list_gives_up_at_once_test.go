package main

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestBugListGivesUpAtOnce(t *testing.T) {
	for _, line := range []string{"list shipment", "parked list"} {
		var asked atomic.Bool
		url := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			if asked.Swap(true) {
				saying(200, `{"actors": [], "messages": []}`)(w, r)
			} else {
				failing(api.CodeUnavailable)(w, r)
			}
		})
		expect(t, line+" --timeout 1h --url "+url, exitOK, "")
		expect(t, line+" --timeout 100ms --url "+scripted(t, failing(api.CodeMinority)), exitUnavailable, "")
	}
}
