package monitoring_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

type span struct {
	Trace, ID, Parent, Name, Kind, Error string
	Start, End                           time.Time
	Attributes, Resource                 map[string]any
}

// startCollector returns its URL, and the file that it writes the spans to.
func startCollector(t *testing.T) (url, spans string) {
	dir := t.TempDir()
	if out, err := exec.Command(need(t, "go"), "build", "-C", "collector", "-buildvcs=false", "-o", dir).CombinedOutput(); err != nil {
		t.Fatalf("building the collector: %v\n%s", err, out)
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must.Do(t, err)
	must.Do(t, free.Close())
	out, err := os.Create(filepath.Join(dir, "spans"))
	must.Do(t, err)
	defer out.Close()

	cmd := exec.Command(filepath.Join(dir, "collector"), free.Addr().String())
	cmd.Stdout, cmd.Stderr = out, os.Stderr
	leash, err := cmd.StdinPipe()
	must.Do(t, err)
	must.Do(t, cmd.Start())
	t.Cleanup(func() {
		leash.Close()
		must.Do(t, cmd.Wait())
	})
	eventually(t, func() error {
		conn, err := net.Dial("tcp", free.Addr().String())
		if err == nil {
			conn.Close()
		}
		return err
	})
	return "http://" + free.Addr().String(), out.Name()
}

func TestTraceFollowsAnEvent(t *testing.T) {
	t.Parallel()
	url, file := startCollector(t)
	c := clustertest.Start(t, cluster.Config{Args: []string{"--otlp-url", url}, Payments: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
	const caller, secret = "00f067aa0ba902b7", "nobody's business"
	traceID := func(n int) string { return fmt.Sprintf("%032x", n) }
	traced := func(n int, actor, message string, body any) {
		typ, key, _ := strings.Cut(actor, "/")
		send(t, c, api.Send{Type: typ, Key: key, Message: message, ID: message, Trace: "00-" + traceID(n) + "-" + caller + "-01"}, body)
	}
	// follows waits for a chain of spans, each the child of the one before.
	follows := func(n int, names ...string) (last span) {
		t.Helper()
		eventually(t, func() error {
			text := read(t, file)
			last = span{ID: caller}
		chain:
			for _, name := range names {
				for line := range strings.Lines(text) {
					var s span
					if json.Unmarshal([]byte(line), &s) == nil && s.Trace == traceID(n) && s.Parent == last.ID && s.Name == name && s.Error == "" {
						last = s
						continue chain
					}
				}
				return fmt.Errorf("no span %q under %q in:\n%s", name, last.Name, text)
			}
			return nil
		})
		return last
	}

	send(t, c, api.Send{Type: "shipment", Key: "untraced", Message: "payment", ID: "a"}, freight.Payment{Cents: 1})
	send(t, c, api.Send{Type: "shipment", Key: "untraced", Message: "payment", ID: "b", Trace: "00-" + traceID(9) + "-" + caller + "-00"}, freight.Payment{Cents: 1})

	traced(1, "shipment/box-1", "customs_fee", freight.CustomsFee{Account: "acme", Cents: 900, Note: secret})
	charge := follows(1, "send shipment customs_fee", "turn shipment customs_fee", "turn account charge")
	must.Do(t, says(fmt.Sprint(charge), "Consumer", "keelhaul.actor:account/acme", "keelhaul.from:shipment/box-1", "keelhaul.position:1", "service.instance.id:n"))
	if !charge.End.After(charge.Start) || time.Since(charge.Start).Abs() > time.Hour {
		t.Errorf("the charge lasted from %v to %v", charge.Start, charge.End)
	}

	traced(2, "account/acme", "settle", freight.Settle{})
	follows(2, "send account settle", "turn account settle", "call payments")
	follows(2, "send account settle", "turn account settle", "turn account debited")

	// The trace is in the journal, so it outlives the node that began it.
	traced(3, "shipment/box-1", "set_deadline", freight.SetDeadline{Name: "eta", DueMs: time.Now().Add(3 * time.Second).UnixMilli()})
	host := follows(3, "send shipment set_deadline", "turn shipment set_deadline").Resource["service.instance.id"]
	must.Do(t, c.Node(host.(string)).Terminate(t.Context()))
	follows(3, "send shipment set_deadline", "turn shipment set_deadline", "turn shipment deadline")

	if text := read(t, file); strings.Contains(text, "untraced") || strings.Contains(text, secret) {
		t.Errorf("the spans have a send that was not sampled, or a body:\n%s", text)
	}
}
