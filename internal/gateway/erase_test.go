package gateway_test

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestErasingTakesARoleOfItsOwn(t *testing.T) {
	erasure := `{"type":"shipment","key":"a","message":"$erase","id":"2","body":{}}`
	for token, want := range map[string][]int{ // for the route; an erasure and a payment alone, and in a batch; and a read
		"erase":          {204, 200, 403, 200, 403, 403},
		"erase/shipment": {204, 200, 403, 200, 403, 403},
		"erase/account":  {403, 403, 403, 403, 403, 403},
		"read,send":      {403, 403, 200, 403, 200, 200},
		"admin":          {204, 200, 200, 200, 200, 200},
	} {
		g, _ := guarded(t)
		status := func(line string) int {
			return call(g, line, "{}", "Authorization", "Bearer "+token, api.HeaderID, "1").Code
		}
		got := []int{status("DELETE /v1/actors/shipment/a"), status("POST /v1/actors/shipment/a/$erase"), status("POST /v1/actors/shipment/a/payment")}
		got = append(got, statuses(t, call(g, "POST /v1/batch", batchOf(erasure, entry("a", "1")), "Authorization", "Bearer "+token))...)
		if got = append(got, status("GET /v1/actors/shipment/a")); !slices.Equal(got, want) {
			t.Errorf("%q gets %v, and not %v", token, got, want)
		}
	}
}
