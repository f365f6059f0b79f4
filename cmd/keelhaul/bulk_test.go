package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/early"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

// runUntil runs a command line, and interrupts it once something is true. That may be nil.
func runUntil(t *testing.T, line, input string, interrupt func() bool) (code int, out, log string) {
	ctx, cancel := context.WithCancel(t.Context())
	var stdout, stderr bytes.Buffer
	ended := make(chan int, 1)
	go func() {
		ended <- run(ctx, new(connection), &terminal{in: strings.NewReader(input), out: &stdout, log: &stderr}, strings.Fields(line))
	}()
	for len(ended) == 0 && (interrupt == nil || !interrupt()) {
		time.Sleep(10 * time.Millisecond)
	}
	cancel()
	return <-ended, stdout.String(), stderr.String()
}

func wantSaid(t *testing.T, line, input string, code int, parts ...string) (out string) {
	t.Helper()
	got, out, log := runUntil(t, line, input, nil)
	if got != code || slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(out+log, part) }) {
		t.Fatalf("keelhaul %s\nexited %d, want %d and %q\n%.2000s\n%.2000s", line, got, code, parts, out, log)
	}
	return out
}

func TestBulkCommandsResumeWithoutRepeats(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	at := " --timeout 1m --url " + c.Nodes[0].URL
	const boxes = 2000
	var rows []string
	for i := range boxes {
		rows = append(rows, fmt.Sprintf("b%d,first,5\nb%[1]d,second,5\n", i))
	}
	load := "import shipment payment --key-field box --id-field receipt" + at
	code, _, log := runUntil(t, load+" --rate 20 --one-header", "box,receipt,cents\nbad,1,five\n"+strings.Join(rows, ""), func() bool {
		return strings.Contains(wantSaid(t, "get shipment/b1"+at, "", exitOK), "after 2 turns")
	})
	if code != exitUnavailable || !strings.Contains(log, `line 2: cents: "five"`) {
		t.Fatalf("it exited %d: %s", code, log)
	}

	// The file is mended and sorted, and a node is lost.
	slices.Reverse(rows)
	c.Nodes[2].Kill()
	edited := "box,receipt,cents\n" + strings.Join(rows, "") + "bad,1,5\nbad,2,5\n"
	wantSaid(t, load, edited, exitOK, " 0 failed")
	wantSaid(t, load, strings.Replace(edited, "bad,1,5", "bad,1,6", 1), exitFailed, "0 applied, 4,001 applied before, 1 failed", "line 4002: id_reused")

	fix := `send-all shipment carrier_event {"code":"fixed"} --id fix` + at
	wantSaid(t, fix+" --dry-run", "", exitOK, `{"type":"shipment","key":"bad","message":"carrier_event","id":"fix","body":{"code":"fixed"}}`)
	began := time.Now()
	if wantSaid(t, fix+" --prefix b19 --rate 200", "", exitOK, "111 applied, 0 applied before"); time.Since(began) < 500*time.Millisecond {
		t.Errorf("111 messages at 200 a second took %v", time.Since(began))
	}
	wantSaid(t, fix, "", exitOK, "1,890 applied, 111 applied before")

	for _, tampered := range []bool{false, true} {
		file := filepath.Join(t.TempDir(), "out.jsonl")
		export := "export shipment -o " + file + at
		runUntil(t, export+" --rate 20", "", func() bool { saved, _ := os.ReadFile(file + ".resume"); return len(saved) > 0 })
		partial := append(must.Get(os.ReadFile(file+".partial")), `{"type":"half a li`...)
		if tampered {
			partial = partial[1:]
		}
		must.Do(t, os.WriteFile(file+".partial", partial, 0o600))
		if _, out, log := runUntil(t, export, "", nil); !strings.Contains(out, "2,001 exported") || strings.Contains(log, "Resuming") == tampered {
			t.Fatalf("tampered %t: %s%s", tampered, out, log)
		}
		keys := map[string]bool{}
		for line := range bytes.Lines(must.Get(os.ReadFile(file))) {
			var a struct{ Key string }
			if json.Unmarshal(line, &a) != nil || keys[a.Key] || !bytes.Contains(line, []byte(`"events":3,"status":"fixed","fees":0,"fees_cents":0,"paid_cents":10,`)) {
				t.Fatalf("a wrong or repeated line: %s", line)
			}
			keys[a.Key] = true
		}
		if left := must.Get(os.ReadDir(filepath.Dir(file))); len(keys) != boxes+1 || len(left) != 1 {
			t.Errorf("%d actors, and the files %v", len(keys), left)
		}
	}

	c.Nodes[1].Kill()
	wantSaid(t, load+" --timeout 1s", "box,receipt,cents\nlate,1,5\n", exitUnavailable)
}

// crate is a state that cannot be shown while it is jammed.
type crate struct{ Jams bool }

var jammed atomic.Bool

func init() { actor.ByFields[crate]() }

func (c crate) MarshalJSON() ([]byte, error) {
	if c.Jams && jammed.Load() {
		return nil, errors.New("it is jammed")
	}
	return []byte("{}"), nil
}

func (*crate) UnmarshalJSON([]byte) error { return nil }

type pack struct{ Jams bool }

func (m pack) Apply(t *actor.Turn[crate]) error { t.State.Jams = m.Jams; return nil }

func TestBulkCommandsNameWhatFailsAndGoOn(t *testing.T) {
	t.Parallel()
	url, stop := solo.Start(early.Orders, actor.Define("crate", actor.On[pack]("pack")))
	defer stop()
	at := " --timeout 1m --url " + url

	const events = "id,data.order,data.cents\ne1,a,1\ne2,b,1\ne3,a,1\ne4,a,1\n"
	wantSaid(t, "import"+at, `{"type":"order","key":"a","message":"open","body":{}}
		{"type":"order","key":"a","message":"opne","id":"1","body":{}}
		{"type":"order","key":"a","message":"open","id":"1","body":{}}`, exitFailed, "line 1: a line must be", "line 2: ", "unknown_message", "1 applied")
	wantSaid(t, "import order event"+at, events, exitFailed, "line 3: not_yet", "3 applied")
	wantSaid(t, "import order event"+at, `{"id":"e1","data":{"order":"a","cents":1},"more":null}`, exitOK, "1 applied before")
	wantSaid(t, "import --dry-run"+at, `{"type":"order","key":"a","message":"open","id":"h","body":{"more":"\ud83d"}}`, exitOK, `"body":{"more":"\ud83d"}`)
	wantSaid(t, "export order"+at, "", exitOK, `"events":["e1","e3","e4"]`)
	wantSaid(t, "import crate pack --key-field key"+at, "", exitUsage, "--id-field")
	wantSaid(t, "send-all order opne --id 1"+at, "", exitFailed, "unknown_message")

	wantSaid(t, "import crate pack --key-field key --id load"+at, "key,jams\na,false\nb,true\nc,false\n", exitOK, "3 applied")
	jammed.Store(true)
	if out := wantSaid(t, "export crate"+at, "", exitFailed, "crate/b: ", "it is jammed", "keelhaul: 1 failed"); strings.Count(out, "\n") != 2 {
		t.Errorf("it exported:\n%s", out)
	}
	file := filepath.Join(t.TempDir(), "crates")
	wantSaid(t, "export crate -o "+file+at, "", exitFailed, "crates.partial")
	jammed.Store(false)
	wantSaid(t, "export crate -o "+file+at, "", exitOK, "3 exported")
}

// condemn erases its crate, and holds up the crate's later messages until it is let go.
type condemn struct{}

var condemning, condemned = make(chan struct{}), make(chan struct{})

func (condemn) Apply(t *actor.Turn[crate]) error {
	condemning <- struct{}{}
	<-condemned
	t.Erase()
	return nil
}

// seal lets that turn go.
type seal struct{}

func (seal) Apply(t *actor.Turn[crate]) error {
	if t.Key() == "kept" {
		condemned <- struct{}{}
	}
	return nil
}

func TestSendAllPassesOverAnActorThatHasGoneSinceItWasListed(t *testing.T) {
	t.Parallel()
	url, stop := solo.Start(actor.Define("crate", actor.On[pack]("pack"), actor.On[condemn]("condemn"), actor.On[seal]("seal")))
	defer stop()
	at := " --timeout 1m --url " + url
	wantSaid(t, "import crate pack --key-field key --id load"+at, "key,jams\nkept,false\ngone,false\n", exitOK, "2 applied")
	go runUntil(t, "send crate/gone condemn {} --id 1"+at, "", nil)
	<-condemning
	wantSaid(t, "send-all crate seal {} --id 2"+at, "", exitOK, "1 applied", "1 had ended or been erased")
	if out := wantSaid(t, "export crate"+at, "", exitOK); strings.Contains(out, "gone") {
		t.Errorf("it has a state again:\n%s", out)
	}
}

func TestSendAllRefusesAClusterThatWouldReviveActors(t *testing.T) {
	t.Parallel()
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(api.Cluster{Initialized: true, Version: 11, Nodes: []api.Node{}})
	}))
	defer old.Close()
	wantSaid(t, "send-all crate seal {} --id 1 --url "+old.URL, "", exitFailed, "cluster version 12")
}
