// Package monitoring_test looks at real clusters as an operator would: through a
// browser, Prometheus's tools, a trace collector, the logs and the doctor.
package monitoring_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// patience is generous, because a busy machine must not fail a test.
const patience = 90 * time.Second

// The test program doubles as a node, since no handler of Parcelwise fails.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		keelhaul.Main(actor.Define("note", actor.Holds(lines), actor.On[write]("write"), actor.On[mend]("mend"), actor.On[file]("file", actor.Internal),
			actor.On[doom]("doom"), actor.Index("words", 1, func(n note) (string, bool) { return markup, n.Mended })))
	}
	os.Exit(m.Run())
}

// note repeats what it is told in every place that the console shows.
type note struct {
	Words  map[string]int64
	Mended bool
}

const lines actor.Collection[note, string, string] = "lines"

type write struct {
	Text string
	To   actor.Key[note]
	Pad  string `json:",omitempty"` // makes the body large
}

func (m write) Apply(t *actor.Turn[note]) error {
	t.State.Words = map[string]int64{m.Text: 1<<53 + 1, "__proto__": 1}
	lines.Put(t, m.Text, m.Text)
	t.SetTimer(m.Text, time.Hour, mend{})
	if m.To != "" {
		actor.Send(t, m.To, file{m.Text})
	}
	return nil
}

// file fails until its note is mended.
type file struct{ Text string }

func (m file) Apply(t *actor.Turn[note]) error {
	if !t.State.Mended {
		panic(m.Text)
	}
	return nil
}

// doom sets a timer that ends its process.
type doom struct{ Due bool }

func (m doom) Apply(t *actor.Turn[note]) error {
	if m.Due {
		log.Fatal(markup)
	}
	t.SetTimer("doom", time.Second, doom{Due: true})
	return nil
}

type mend struct{}

func (mend) Apply(t *actor.Turn[note]) error {
	t.State.Mended = true
	return nil
}

// eventually retries until check passes.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func says(text string, wants ...string) error {
	for _, want := range wants {
		if !strings.Contains(text, want) {
			return fmt.Errorf("want %q in:\n%.3000s", want, text)
		}
	}
	return nil
}

// need finds one of some programs, or skips the test. Under CI it fails the test
// instead, so that the coverage cannot lapse unnoticed.
func need(t *testing.T, programs ...string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	for _, program := range programs {
		if path, err := exec.LookPath(program); err == nil {
			return path
		}
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI must run this test, which needs %s", programs[0])
	}
	t.Skipf("skipped: %s is not installed", programs[0])
	return ""
}

// send has a message applied, through the first node.
func send(t *testing.T, c *cluster.Cluster, s api.Send, body any) {
	t.Helper()
	s.Body, _ = json.Marshal(body)
	client := c.Credentials.Client(new(http.Transport))
	defer client.CloseIdleConnections()
	eventually(t, func() error {
		req, err := http.NewRequest(http.MethodPost, c.Nodes[0].URL+api.ActorPath(ident.Actor{Type: s.Type, Key: s.Key})+"/"+s.Message, bytes.NewReader(s.Body))
		must.Do(t, err)
		req.Header.Set(api.HeaderID, s.ID)
		req.Header.Set("Traceparent", s.Trace)
		resp, err := client.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		return says(resp.Status, "200")
	})
}
