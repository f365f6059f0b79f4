package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

const (
	firstKey = "7b0c9d52-1a2b-4c3d-8e4f-00000000000a"
	laterKey = "7b0c9d52-1a2b-4c3d-8e4f-00000000000b"
	lostKey  = "7b0c9d52-1a2b-4c3d-8e4f-00000000000c"
)

const upgraded = `{"node": "n1", "in_majority": true, "version": 13}`

// heldCluster knows firstKey and laterKey, on pages of their own.
func heldCluster(t *testing.T) (url string, releases *atomic.Int64) {
	releases = new(atomic.Int64)
	node := http.NewServeMux()
	node.Handle("GET /v1/calls", saying(200, `{"held": true, "hold": "1f", "calls": []}`))
	node.Handle("GET /v1/cluster", saying(200, upgraded))
	node.HandleFunc("GET /v1/calls/keys", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, map[string]string{
			"":  `{"keys": ["` + firstKey + `"], "next": "1"}`,
			"1": `{"keys": [], "next": "2"}`,
			"2": `{"keys": ["` + laterKey + `"]}`,
		}[r.URL.Query().Get("after")])
	})
	node.HandleFunc("POST /v1/calls/release", func(w http.ResponseWriter, _ *http.Request) {
		releases.Add(1)
		_, _ = io.WriteString(w, "{}")
	})
	return scripted(t, node.ServeHTTP), releases
}

func keysFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "keys.txt")
	must.Do(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestCallsAreReleasedOnlyOnTheServicesKeysOrTheOperatorsWord(t *testing.T) {
	known, lost := keysFile(t, firstKey+"\n"+laterKey), keysFile(t, lostKey)
	for _, c := range []struct {
		flags, typed string
		code         int
		says         string
	}{
		{"", "yes", exitUsage, "give the keys"},
		{"--yes", "", exitOK, "not held any more"},
		{"--yes --keys " + known, "", exitOK, "Checked 2 keys"},
		{"--yes --keys " + known + " --keys " + lost, "", 1, "does not know 1 of 3 keys"},
		{"--yes --keys " + lost + ".missing", "", exitUsage, "cannot read the keys"},
		{"--keys " + lost, "no", 1, lostKey},
		{"--keys " + lost, "yes", exitOK, "1 key would stay unknown"},
	} {
		url, releases := heldCluster(t)
		var said bytes.Buffer
		term := &terminal{in: strings.NewReader(c.typed), out: &said, log: &said}
		code := run(t.Context(), new(connection), term, strings.Fields("calls release --url "+url+" "+c.flags))
		if code != c.code || !strings.Contains(said.String(), c.says) || (releases.Load() > 0) != (c.code == exitOK) {
			t.Errorf("%s exited %d after %d releases, want %d and %q:\n%s", c.flags, code, releases.Load(), c.code, c.says, &said)
		}
	}
}

func TestOnlyKnownKeysOrTheOperatorsWordSettleTheBooks(t *testing.T) {
	known, lost := keysFile(t, firstKey), keysFile(t, lostKey)
	const held, unsettled = `"hold": "1f", "calls_held": "1f", "version": 13`, `"calls_unsettled": "1f", "version": 13`
	for _, c := range []struct {
		cluster, command, order string
		code                    int
	}{
		{held, "release --yes", `{"hold":"1f"}`, exitOK},
		{held, "release --keys " + lost, `{"hold":"1f"}`, exitOK},
		{held, "release --keys " + known, `{"hold":"1f","settled":true}`, exitOK},
		{held, "release --yes --keys " + known, `{"hold":"1f","settled":true}`, exitOK},
		{held + `, "earlier_losses": true`, "release --yes --keys " + known, `{"hold":"1f"}`, exitOK},
		{unsettled, "settle --yes --all-losses", `{"hold":"1f","settled":true,"all_losses":true}`, exitOK},
		{held, "settle --yes", "", 1},
		{unsettled, "settle", "", exitUsage},
		{unsettled, "settle --yes", `{"hold":"1f","settled":true}`, exitOK},
		{`"version": 13`, "settle --yes", "", exitOK},
		{`"version": 12`, "settle --yes", "", 1}, // such a node may not say that the books are unsettled
	} {
		orders := make(chan string, 1)
		node := http.NewServeMux()
		state := saying(200, `{"node": "a", "in_majority": true, `+c.cluster+`}`)
		node.Handle("GET /v1/calls", state)
		node.Handle("GET /v1/cluster", state)
		node.Handle("GET /v1/calls/keys", saying(200, `{"keys": ["`+firstKey+`"]}`))
		node.HandleFunc("POST /v1/calls/release", func(w http.ResponseWriter, r *http.Request) {
			orders <- strings.TrimSpace(string(must.Get(io.ReadAll(r.Body))))
			_, _ = io.WriteString(w, "{}")
		})
		var said bytes.Buffer
		term := &terminal{in: strings.NewReader("yes"), out: &said, log: &said}
		code := run(t.Context(), new(connection), term, strings.Fields("calls "+c.command+" --url "+scripted(t, node.ServeHTTP)))
		close(orders)
		if order := <-orders; code != c.code || order != c.order {
			t.Errorf("%s exited %d after the order %q, want %d and %q:\n%s", c.command, code, order, c.code, c.order, &said)
		}
	}
}

func TestCallsAreReleasedOnlyWhereEveryNodeParksRepeats(t *testing.T) {
	const version12 = `{"node": "n1", "in_majority": true, "version": 12, "nodes": [{"name": "n1"}, {"name": "n2"}]}`
	for _, c := range []struct {
		cluster, secondReport string
		code                  int
		says                  string
	}{
		{upgraded, "null", exitOK, "are parked until"},
		{version12, `{"parks_calls": true}`, exitOK, "parks every unnamed call"},
		{version12, `{}`, exitFailed, "node n2 may run an earlier release"},
		{version12, "null", exitFailed, "node n2 may run an earlier release"},
	} {
		var released atomic.Bool
		node := http.NewServeMux()
		node.Handle("GET /v1/calls", saying(200, `{"hold": "1f"}`))
		node.Handle("GET /v1/cluster", saying(200, c.cluster))
		node.Handle("GET /v1/cluster/vitals", saying(200, `{"cluster": {}, "findings": [], "reports": {"n1": {"parks_calls": true}, "n2": `+c.secondReport+`}}`))
		node.HandleFunc("POST /v1/calls/release", func(w http.ResponseWriter, _ *http.Request) {
			released.Store(true)
			_, _ = io.WriteString(w, "{}")
		})
		var said bytes.Buffer
		term := &terminal{out: &said, log: &said}
		code := run(t.Context(), new(connection), term, strings.Fields("calls release --yes --url "+scripted(t, node.ServeHTTP)))
		if code != c.code || !strings.Contains(said.String(), c.says) || released.Load() != (code == exitOK) {
			t.Errorf("given %s and %s it exited %d, and did not say %q:\n%s", c.cluster, c.secondReport, code, c.says, &said)
		}
	}
}

func TestReleaseNamesTheServicesThatAreStillHeld(t *testing.T) {
	node := http.NewServeMux()
	node.Handle("GET /v1/calls", saying(200, `{"hold": "1f", "held_services": [{"service": "bank", "since_ms": 1}]}`))
	node.Handle("GET /v1/cluster", saying(200, upgraded))
	node.Handle("POST /v1/calls/release", saying(200, "{}"))
	url := scripted(t, node.ServeHTTP)
	expect(t, "calls release --yes --url "+url, exitOK, "still held.*calls release --service bank")
	expect(t, "calls release --yes --json --url "+url, exitOK, `"held_services".*"bank"`)
}

func TestKeysAreReadAsPeopleSaveThem(t *testing.T) {
	url, _ := heldCluster(t)
	plain := firstKey + "\n" + lostKey + "\n" + laterKey + "\n"
	around := func(before, after string) string {
		return before + strings.ReplaceAll(strings.TrimSpace(plain), "\n", after+"\n"+before) + after
	}
	utf16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	for name, text := range map[string]string{
		"plain":                 plain,
		"a byte-order mark":     "\ufeff" + plain,
		"UTF-16":                must.Get(utf16.String(plain)),
		"CRLF":                  around("", "\r"),
		"CR":                    strings.ReplaceAll(plain, "\n", "\r"),
		"blank lines":           around("\n \t\n,,\n", ""),
		"quotes":                around(` "`, `" `),
		"empty columns":         around(";", ";;"),
		"capitals":              strings.ToUpper(plain),
		"a heading":             "\"Idempotency-Key\"\n" + plain,
		"a JSON array":          "[\n" + around(`  "`, `",`) + "\n]",
		"joined, and with each": "\ufeff" + plain + "\ufeff" + plain,
	} {
		t.Run(name, func(t *testing.T) {
			expect(t, "calls check --url "+url+" "+keysFile(t, text), 1, "does not know 1 of 3 keys")
		})
	}
}

func TestLineThatMayHoldAKeyIsNeverPassedOver(t *testing.T) {
	url, _ := heldCluster(t)
	for text, line := range map[string]int{
		lostKey[1:] + "\n" + firstKey:      1,
		"ch_3MmlLrLkdIwHu7ix\n":            1,
		firstKey + "\r\n\r\nkey\r\n":       3,
		"key\n" + firstKey + "," + lostKey: 2,
		"key,cents\n" + lostKey + ",500":   1,
	} {
		expect(t, "calls check --url "+url+" "+keysFile(t, text), exitUsage, fmt.Sprintf("keys.txt, line %d: .* is not the key", line))
	}
}

func TestEmptyFileIsNoListOfKeys(t *testing.T) {
	url, _ := heldCluster(t)
	expect(t, "calls release --yes --url "+url+" --keys "+keysFile(t, "\r\n"), exitUsage, "is empty")
	expect(t, "calls release --yes --url "+url+" --keys "+keysFile(t, "key\r\n"), exitOK, "not held any more")
}

func TestErrorOfAnExportIsNoListOfKeys(t *testing.T) {
	url, releases := heldCluster(t)
	for _, text := range []string{"Unauthorized\n", "null\n", "Invalid API key", "Bad Gateway"} {
		files := " --keys " + keysFile(t, firstKey) + " --keys " + keysFile(t, text)
		expect(t, "calls release --yes --url "+url+files, exitUsage, "a failed export")
	}
	if releases.Load() > 0 {
		t.Error("calls were released")
	}
}

func TestKeysAreNotCheckedWithoutEveryShard(t *testing.T) {
	url := scripted(t, failing(api.CodeUnavailable))
	expect(t, "calls check --timeout 200ms --url "+url+" "+keysFile(t, lostKey), exitUnavailable, "scripted")
}

func TestNodeThatCannotListKeysHasTheWaysOutNamed(t *testing.T) {
	url := scripted(t, failing(api.CodeNotFound))
	expect(t, "calls check --url "+url+" "+keysFile(t, lostKey), exitUnavailable, "upgrade every node.*--yes")
}

func TestParkedCallShowsTheDoubtThatRetryAsksFor(t *testing.T) {
	const call = `{"actor": "till/a", "id": "1", "message": "paid", "node": "n1", "time_ms": 1,
		"doubt": "key_may_differ", "reason": "it has no name"}`
	node := http.NewServeMux()
	node.Handle("GET /v1/parked", saying(200, `{"messages": [`+call+`]}`))
	node.Handle("GET /v1/parked/message", saying(200, call))
	url := scripted(t, node.ServeHTTP)
	expect(t, "parked list --url "+url, exitOK, "key_may_differ: it has no name")
	expect(t, "parked show till/a 1 --url "+url, exitOK, "key_may_differ: it has no name")
}

func TestRetrySendsOnlyTheCallsOfOneDoubt(t *testing.T) {
	node := http.NewServeMux()
	node.Handle("GET /v1/parked", saying(200, `{"messages": [{"id": "other", "doubt": "old_name"}, {"id": "failing"},
		{"id": "mine", "doubt": "key_may_differ"}, {"id": "mail", "doubt": "lost"}]}`))
	node.Handle("GET /v1/calls", saying(200, `{"calls": [{"id": "1", "parked": true, "parked_id": "other"},
		{"id": "2", "parked": true, "parked_id": "failing"}, {"id": "3", "parked": true, "parked_id": "mine"}]}`))
	node.HandleFunc("POST /v1/parked/retry", func(w http.ResponseWriter, r *http.Request) {
		if order, _ := io.ReadAll(r.Body); !strings.Contains(string(order), `"mine"`) {
			t.Errorf("%s was retried", order)
		}
		_, _ = io.WriteString(w, "{}")
	})
	url := scripted(t, node.ServeHTTP)
	expect(t, "calls retry --doubt key_may_differ --url "+url, exitOK, "answered 1 of 1 parked call")
	expect(t, "calls retry --doubt lost --url "+url, exitUsage, "must be one of")
}

func TestRetryWaitsForTheCallsInDoubtThatAreNotParkedYet(t *testing.T) {
	const (
		waiting = `{"id": "1", "doubt": "key_may_differ"}`
		held    = `{"id": "1", "doubt": "key_may_differ", "held": true}`
		parked  = `{"id": "1", "parked": true, "parked_id": "a"}, {"id": "later", "parked": true, "parked_id": "b"}`
	)
	for _, c := range []struct {
		lists []string
		code  int
		says  string
	}{
		{[]string{waiting, parked}, exitOK, "answered 1 of 1"},
		{[]string{held}, exitFailed, "1 call with that doubt could not be sent"},
	} {
		var looks atomic.Int64
		node := http.NewServeMux()
		node.HandleFunc("GET /v1/calls", func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, `{"calls": [`+c.lists[min(int(looks.Add(1)), len(c.lists))-1]+`]}`)
		})
		node.Handle("GET /v1/parked", saying(200, `{"messages": [{"id": "a", "doubt": "key_may_differ"}, {"id": "b", "doubt": "key_may_differ"}]}`))
		node.Handle("POST /v1/parked/retry", saying(200, "{}"))
		expect(t, "calls retry --doubt key_may_differ --url "+scripted(t, node.ServeHTTP), c.code, c.says)
	}
}
