package main

import (
	"net/http"
	"sync/atomic"
	"testing"
)

func TestBugDrainBelievesAnEmptyNode(t *testing.T) {
	const (
		draining = `{"id": "c1", "node": "n1", "in_majority": true, "nodes": [{"name": "n4", "replicas": 19}]}`
		drained  = `{"id": "c1", "node": "n2", "in_majority": true, "nodes": [{"name": "n4"}]}`
	)
	for _, unadmitted := range []string{`{"node": "n1", "in_majority": false, "nodes": [{"name": "n4"}]}`, `{"node": "n1", "in_majority": false}`} {
		first := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				saying(200, draining)(w, r)
			} else {
				saying(200, unadmitted)(w, r)
			}
		})
		var asked atomic.Bool
		second := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			asked.Store(true)
			saying(200, drained)(w, r)
		})
		expect(t, "node drain n4 --url "+first+","+second, exitOK, "keeps nothing now")
		if !asked.Load() {
			t.Error("it took the word of a node that is in no cluster")
		}
	}
}
