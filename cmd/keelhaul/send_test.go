package main

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/test/must"
)

// Signals are the process's, so the test runs itself as the command.
func TestBugSendDiesOfAClosedPipe(t *testing.T) {
	if url := os.Getenv("SEND_TO"); url != "" {
		os.Args = []string{"keelhaul", "send", "shipment/a", "payment", "--timeout", "1h", "--url", url}
		main()
	}
	send := func(handle http.HandlerFunc, started func(*os.Process)) {
		t.Helper()
		reader, out, err := os.Pipe()
		must.Do(t, err)
		reader.Close()
		defer out.Close()
		var log strings.Builder
		cmd := exec.Command(os.Args[0], "-test.run=^TestBugSendDiesOfAClosedPipe$")
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "SEND_TO="+scripted(t, handle)), out, &log
		must.Do(t, cmd.Start())
		started(cmd.Process)
		if err := cmd.Wait(); cmd.ProcessState.ExitCode() != exitUnavailable || !strings.Contains(log.String(), "--id") {
			t.Errorf("it ended with %v: %s", err, &log)
		}
	}
	send(saying(200, `{"results": [{"status": 200, "position": 1}]}`), func(*os.Process) {})

	if signal.Ignored(syscall.SIGHUP) {
		return // and so does the command
	}
	process := make(chan *os.Process, 1)
	send(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case p := <-process:
			_ = p.Signal(syscall.SIGHUP)
		case <-r.Context().Done():
		}
		<-r.Context().Done()
	}, func(p *os.Process) { process <- p })
}

// Only the proxy knows where the node is.
func TestBugSendPassesItsProxyBy(t *testing.T) {
	proxy, err := url.Parse(scripted(t, saying(200, `{"results": [{"status": 200, "position": 1}], "position": 1, "state": {}}`)))
	must.Do(t, err)
	for _, line := range []string{"send shipment/a payment", "get shipment/a"} {
		var log strings.Builder
		conn, term := &connection{proxy: http.ProxyURL(proxy)}, &terminal{out: io.Discard, log: &log}
		if code := run(t.Context(), conn, term, strings.Fields(line+" --url http://127.0.0.1:1")); code != exitOK {
			t.Errorf("%s exited %d: %s", line, code, &log)
		}
	}
}

func TestBugSendWaitsForInputAfterASignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, silent := io.Pipe()
		defer silent.Close()
		ctx, interrupt := context.WithCancel(t.Context())
		interrupt()
		term := &terminal{in: in, out: io.Discard, log: io.Discard}
		if code := run(ctx, new(connection), term, []string{"send", "shipment/a", "payment", "-"}); code != exitUnavailable {
			t.Errorf("it exited with %d", code)
		}
	})
}
