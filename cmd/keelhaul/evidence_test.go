package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestCheckNeedsTheWordOfEveryNode(t *testing.T) {
	const cluster = `{"id": "c1", "node": "n1", "initialized": true, "in_majority": true, "nodes": [
		{"name": "n1", "state": "alive"}, {"name": "n2", "state": "alive"}, {"name": "n3", "state": "alive"}]}`
	for _, c := range []struct {
		vitals http.HandlerFunc
		code   int
		says   string
	}{
		{saying(200, `{"findings": [], "cluster": `+cluster+`, "reports": {"n1": {}, "n2": {}, "n3": {}}}`), exitOK, "is healthy"},
		{saying(200, `{"findings": [], "cluster": `+cluster+`, "reports": {"n1": {}, "n2": {}}}`), 1, "n3 did not report"},
		{saying(200, `{"findings": [], "cluster": `+cluster+`, "reports": {"n1": {}, "n2": {"waiting": "it is stopping"}, "n3": {}}}`), 1, "n2 did not report"},
		{failing(api.CodeForbidden), 1, "could not be asked"},
	} {
		nodes := http.NewServeMux()
		nodes.Handle("/v1/cluster", saying(200, cluster))
		nodes.Handle("/v1/cluster/vitals", c.vitals)
		expect(t, "status --check --url "+scripted(t, nodes.ServeHTTP), c.code, c.says)
	}
}

func TestDrainEndsOnlyWhenNothingCanBeOnItsWay(t *testing.T) {
	const view = `{"id": "c1", "node": "n1", "in_majority": true, "shards": {"moving": %d}, "nodes": [{"name": "n4", "state": %q}]}`
	for _, early := range []string{fmt.Sprintf(view, 1, api.NodeDraining), fmt.Sprintf(view, 0, api.NodeAlive)} {
		var asked atomic.Int32
		url := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) == 1 {
				saying(200, early)(w, r)
			} else {
				saying(200, fmt.Sprintf(view, 0, api.NodeDraining))(w, r)
			}
		})
		if expect(t, "node drain n4 --url "+url, exitOK, "keeps nothing now"); asked.Load() == 1 {
			t.Errorf("it ended on %s", early)
		}
	}
}

func TestVouchConfirmsWhatItHasListed(t *testing.T) {
	var last atomic.Value
	url := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		last.Store(string(body))
		saying(200, `{"nodes": [{"name": "n1", "waiting": "for n2", "start": "a-1"}]}`)(w, r)
	})
	term := &terminal{in: strings.NewReader("yes\n"), out: io.Discard, log: io.Discard}
	if run(t.Context(), new(connection), term, []string{"vouch", "--all", "--url", url}); last.Load() != `{"confirm":true,"only":["a-1"]}` {
		t.Errorf("it confirmed %s", last.Load())
	}
}

func TestVouchConfirmsNothingThroughANodeThatCannotBindIt(t *testing.T) {
	url := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "confirm") {
			t.Errorf("it confirmed %s", body)
		}
		saying(200, `{"nodes": [{"name": "n1", "waiting": "for n2"}]}`)(w, r)
	})
	var log strings.Builder
	term := &terminal{in: strings.NewReader("yes\n"), out: io.Discard, log: &log}
	if exit := run(t.Context(), new(connection), term, []string{"vouch", "--all", "--url", url}); exit != exitFailed || !strings.Contains(log.String(), "earlier release") {
		t.Errorf("it exits with %d, and says %q", exit, log.String())
	}
}

func TestWithdrawalIsConfirmedOnlyByANodeThatAsksEveryMember(t *testing.T) {
	through := func(node string) string {
		return " --url " + scripted(t, saying(200, `{"node": "`+node+`", "initialized": true, "in_majority": true, "nodes": [{"name": "old", "speaks": 11}, {"name": "new", "speaks": 12}]}`))
	}
	expect(t, "set disks-never-restored false"+through("old"), exitFailed, "earlier release.*put no folder back")
	expect(t, "set disks-never-restored false"+through("new"), 0, "is false")
	expect(t, "set disks-never-restored true"+through("old"), 0, "disks-never-restored is")
}
