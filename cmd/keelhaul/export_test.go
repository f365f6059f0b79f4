package main

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// Each whole page fails. Between an actor's listing and its read, it is erased or paid, as its key says.
func TestAnExportOneByOneLeavesOutWhoHasGone(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, cluster.Config{}).Nodes[0].URL
	const each = 20
	rows := "box,receipt,cents\n"
	for i := range each {
		rows += fmt.Sprintf("erased%d,first,5\npaid%[1]d,first,5\nunshown%[1]d,first,5\n", i)
	}
	at := " --timeout 1m --url " + node
	wantSaid(t, "import shipment payment --key-field box --id-field receipt"+at, rows, exitOK)

	pass := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		pass.ServeHTTP(answer, r)
		var list api.ActorList
		if r.URL.Path == "/v1/actors/shipment" && r.FormValue("after") != "" {
			_ = api.DecodeAnswer(answer.Body.Bytes(), &list)
		}
		for _, a := range list.Actors {
			line := "send shipment/" + a.Key + ` payment {"cents":1} --id second`
			if strings.HasPrefix(a.Key, "erased") {
				line = "erase --yes shipment/" + a.Key
			}
			if code, _, log := runUntil(t, line+at, "", nil); code != exitOK {
				t.Errorf("%s: %s", line, log)
			}
		}
		if r.URL.Path == "/v1/states/shipment" && (r.FormValue("limit") != "1" || strings.Contains(answer.Body.String(), "unshown")) {
			w.WriteHeader(api.CodeHandlerFailed.Status())
			_, _ = w.Write(must.Get(api.Encode(api.Errorf(api.CodeHandlerFailed, "it cannot be shown"))))
			return
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}))
	defer proxy.Close()

	code, out, log := runUntil(t, "export shipment --timeout 1m --url "+proxy.URL, "", nil)
	if strings.Contains(out+log, "erased") || strings.Count(out, `"key":"paid`) != each || strings.Count(out, `"state_position":2}`) != each {
		t.Errorf("it wrote\n%s%s", out, log)
	}
	if code != exitFailed || !strings.Contains(log, "shipment/unshown") {
		t.Errorf("it exited %d, and said %s", code, log)
	}
}
