package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"sync"
)

// secret is sent only to shipments that are then erased.
const secret = "forget-me"

var erased struct {
	sync.Mutex
	paths []string
}

// answered has the time of each erasure's first 204, by its path.
var answered sync.Map

// erase takes a new shipment through three turns: the secret, an erasure and a payment. It then repeats the first two.
func erase() {
	path := fmt.Sprint("/v1/actors/shipment/e", serial.Add(1))
	step := func(want int, method, route, body, id string) {
		if a := insist(method, path+route, body, id); a.Status != want || bytes.Contains(a.raw, []byte(secret)) {
			violation("erasure", "%s %s got %d %s", method, path+route, a.Status, a.raw)
		}
	}
	event := fmt.Sprintf(`{"code":%q}`, secret)
	step(200, "POST", "/carrier_event", event, "event")
	step(204, "DELETE", "", "", "erasure")
	answered.Store(path, now())
	step(200, "GET", "", "", "")
	step(200, "GET", "/history", "", "")
	step(200, "POST", "/payment", `{"cents":7}`, "payment")
	step(204, "DELETE", "", "", "erasure")
	step(200, "POST", "/carrier_event", event, "event")
	erased.Lock()
	erased.paths = append(erased.paths, path)
	erased.Unlock()
	sleep(0.2)
}

// checkErased judges a turn from a page of the feed that was asked for at that time.
func checkErased(t fedTurn, asked float64) {
	if at, ok := answered.Load("/v1/actors/" + t.actor()); ok && at.(float64) < asked && bytes.Contains(t.Body, []byte(secret)) {
		violation("erasure", "the feed has the body of turn %d of %s, %.0f ms after its erasure", t.Position, t.actor(), asked-at.(float64))
	}
}

// checkErasures looks for the secret once the faults are over, also in a feed that is read anew.
func checkErasures() {
	for _, path := range erased.paths {
		var got struct{ State state }
		a := insist("GET", path, "", "")
		if _ = json.Unmarshal(a.raw, &got); a.Position != 3 || got.State != (state{Events: 1, Paid_cents: 7}) {
			violation("erasure", "%s must have three turns and only its payment, and is %s", path, a.raw)
		}
		if a = insist("GET", path+"/history", "", ""); a.Status != 200 || bytes.Contains(a.raw, []byte(secret)) {
			violation("erasure", "the history of %s is %s", path, a.raw)
		}
	}
	anew := follower{part: "1/1"}
	anew.finish()
	if say("checked %d erasures", len(erased.paths)); len(erased.paths) == 0 {
		violation("erasure", "none was made")
	}
}
