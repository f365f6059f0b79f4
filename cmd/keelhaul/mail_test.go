package main

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestMailIsCountedOverAllPagesAndReleasedOnlyWithYes(t *testing.T) {
	var releases atomic.Int64
	url := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		first := r.URL.Query().Get("after") == ""
		if r.Method == http.MethodPost {
			first = releases.Add(1) == 1
			if order, _ := io.ReadAll(r.Body); !strings.Contains(string(order), `"history":"1f"`) {
				t.Errorf("the release %s is not of the first page's history", order)
			}
		}
		switch {
		case r.URL.Path == "/v1/parked":
			_, _ = io.WriteString(w, `{"messages": [{"doubt": "untraced"}, {"doubt": "untraced"}, {}]}`)
		case first:
			_, _ = io.WriteString(w, `{"mail": [{"kind": "untraced", "from": "a/\u001b", "to": "b/1", "count": 3}], "next": "n", "history": "1f"}`)
		default:
			_, _ = io.WriteString(w, `{"mail": [{"kind": "untraced", "count": 4}, {"kind": "lost", "count": 5}], "history": "2f"}`)
		}
	})
	expect(t, "--url "+url+" mail --limit 1", exitOK, `untraced +7 +2 .*lost +5 +0 [^\x1b]*raise --limit`)
	expect(t, "--url "+url+" mail release", exitUsage, `again with --history 1f --yes`)
	if releases.Load() > 0 {
		t.Fatal("mail was released without --yes")
	}
	expect(t, "--url "+url+" mail release --yes", exitOK, `Released.*untraced +7 +2 `)
	if releases.Load() != 2 {
		t.Errorf("%d of 2 pages were released", releases.Load())
	}
}

func TestNoMailIsReleasedWhileAShardScans(t *testing.T) {
	url := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			t.Error("some was")
		}
		failing(api.CodeUnavailable)(w, r)
	})
	expect(t, "--url "+url+" --timeout 200ms mail release --yes", exitUnavailable, `scripted`)
}

func TestParkedMailIsNotCountedWithoutEveryShard(t *testing.T) {
	node := http.NewServeMux()
	node.Handle("GET /v1/parked", saying(200, `{"messages": [], "unreachable": [3]}`))
	node.Handle("/", saying(200, `{"mail": [], "history": "1f"}`))
	url := scripted(t, node.ServeHTTP)
	for _, command := range []string{"mail", "mail release", "mail release --yes"} {
		expect(t, command+" --url "+url, exitUnavailable, `shards \[3\] did not answer`)
	}
}

func TestAnEmptyIDReleasesNothing(t *testing.T) {
	url := scripted(t, failing(api.CodeForbidden))
	expect(t, "mail release --history= --yes --url "+url, exitUsage, "--history is empty")
	expect(t, "calls release --hold= --yes --url "+url, exitUsage, "--hold is empty")
}

func TestMailShowsUnknownCountsAndWhatAReleaseApplies(t *testing.T) {
	node := http.NewServeMux()
	node.Handle("GET /v1/parked", saying(200, `{"messages": [{"doubt": "unreleased"}, {"doubt": "unreleased"}, {"doubt": "needs_verdict"}]}`))
	node.Handle("/", saying(200, `{"mail": [{"kind": "lost", "count": 5}, {"kind": "lost", "count": 0}], "history": "1f"}`))
	url := scripted(t, node.ServeHTTP)
	expect(t, "mail --url "+url, exitOK, `untraced +0 +0 .*lost +unknown +0 .*unreleased +- +2 .*needs_verdict +- +1 `)
	expect(t, "mail release --yes --url "+url, exitOK, `Released.*unreleased +- +2 [^_]*$`)
	expect(t, "mail release --url "+url, exitUsage, `a restore: 1\. No release applies`)
	expect(t, "mail release --url "+url, exitUsage, `its sender forget is counted here, but stays parked`)
}
