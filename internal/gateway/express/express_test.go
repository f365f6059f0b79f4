package express_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/gateway/express"
	"github.com/keelhaul/keelhaul/test/memnet"
)

const (
	headTime = 10 * time.Second
	idleTime = time.Minute
)

// echo answers with who served the request, and its body.
func echo(w http.ResponseWriter, r *http.Request) {
	switch controller := http.NewResponseController(w); r.URL.Path {
	case "/impatient":
		_ = controller.SetReadDeadline(time.Now().Add(3 * time.Second))
	case "/unread", "/drained":
		_ = controller.SetReadDeadline(time.Now().Add(3 * time.Second))
		w.Header().Set("Content-Type", "text/plain")
		w.Header().Set("Content-Length", "2")
		_, _ = io.WriteString(w, "no")
		if r.URL.Path == "/drained" {
			_ = controller.Flush()
			_, _ = io.Copy(io.Discard, r.Body)
		}
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		body = []byte("cut short")
	}
	answer := "lane " + string(body)
	if r.Context().Value(http.ServerContextKey) != nil {
		answer = "standard " + string(body)
	}
	w.Header().Set("Content-Type", "text/plain")
	switch r.URL.Path {
	case "/slow":
		select {
		case <-time.After(2 * headTime):
		case <-r.Context().Done():
			panic(http.ErrAbortHandler)
		}
	case "/large":
		answer += strings.Repeat(".", 1<<20)
		w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
		w.WriteHeader(http.StatusTeapot)
	case "/hurried":
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Millisecond))
	case "/fields":
		w.Header()["Said"] = []string{string(body), "again"}
	case "/panic":
		panic("on purpose")
	}
	_, _ = io.WriteString(w, answer)
}

type client struct {
	t    *testing.T
	conn net.Conn
	in   *bufio.Reader
}

func withLane(t *testing.T, test func(lane *express.Lane, dial func() *client)) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		listener, err := network.Host("10.0.0.1").Listen("10.0.0.1:80")
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{Handler: http.HandlerFunc(echo), ReadHeaderTimeout: headTime, IdleTimeout: idleTime, ErrorLog: log.New(io.Discard, "", 0)}
		lane := express.New(listener, server, func(r *http.Request) bool { return r.URL.Path != "/other" })
		go server.Serve(lane)
		defer time.Sleep(time.Second) // for the last packets
		defer lane.Abort()
		defer server.Close()
		test(lane, func() *client {
			conn, err := network.Host("10.0.0.2").Dial(t.Context(), "10.0.0.1:80")
			if err != nil {
				t.Fatal(err)
			}
			return &client{t, conn, bufio.NewReader(conn)}
		})
	})
}

func post(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

// send writes each part a second after the last.
func (c *client) send(parts ...string) *client {
	for _, part := range parts {
		_, _ = io.WriteString(c.conn, part)
		time.Sleep(time.Second)
	}
	return c
}

func (c *client) expect(status int, body string) *http.Response {
	c.t.Helper()
	r, err := http.ReadResponse(c.in, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	got, err := io.ReadAll(r.Body)
	if _, undated := http.ParseTime(r.Header.Get("Date")); err != nil || undated != nil || r.StatusCode != status || string(got) != body {
		c.t.Fatalf("got %s %v %.40q (%v), and wanted %d %.40q", r.Status, r.Header, got, err, status, body)
	}
	return r
}

func (c *client) expectHangUp(after time.Duration) {
	c.t.Helper()
	start := time.Now()
	_, _ = io.Copy(io.Discard, c.in)
	if took := time.Since(start).Round(time.Second); took != after {
		c.t.Errorf("the server hung up after %v, not %v", took, after)
	}
}

func TestPlainRequestsStayInTheLane(t *testing.T) {
	withLane(t, func(_ *express.Lane, dial func() *client) {
		c := dial()
		c.send(post("/slow", "1")).expect(200, "lane 1")
		c.send(post("/large", "2")).expect(418, "lane 2"+strings.Repeat(".", 1<<20))
		c.send(post("/", "")).expect(200, "lane ")
		c.send(post("/panic", "")).expectHangUp(0)
	})
}

func TestFieldsAreWrittenAsNetHTTPWritesThem(t *testing.T) {
	withLane(t, func(_ *express.Lane, dial func() *client) {
		c := dial()
		for _, said := range []string{"plain", "", " padded\t", "é", "one\r\nSmuggled: two", "one\n\ntwo"} {
			ours := c.send(post("/fields", said)).expect(200, "lane "+said).Header
			request := strings.Replace(post("/fields", said), "Host:", "Pragma: x\r\nHost:", 1)
			theirs := dial().send(request).expect(200, "standard "+said).Header
			ours.Del("Date")
			theirs.Del("Date")
			ours.Del("Content-Length")
			theirs.Del("Content-Length")
			if !reflect.DeepEqual(ours, theirs) {
				t.Errorf("for %q we wrote %q, and net/http %q", said, ours, theirs)
			}
		}
	})
}

// A busy connection's deadline is moved only now and then. One request's shorter one must not outlast it.
func TestEachAnswerLeavesAConnectionItsWholeIdleTime(t *testing.T) {
	withLane(t, func(_ *express.Lane, dial func() *client) {
		for _, parts := range [][]string{{post("/", "a")}, {post("/hurried", "a")}, {strings.TrimSuffix(post("/", "a"), "a"), "a"}} {
			c := dial()
			for _, parts := range [][]string{{post("/", "a")}, parts, {post("/", "a")}} {
				for _, part := range parts {
					time.Sleep(5 * time.Millisecond)
					_, _ = io.WriteString(c.conn, part)
				}
				c.expect(200, "lane a")
			}
			time.Sleep(idleTime - time.Millisecond)
			_, _ = io.WriteString(c.conn, post("/", "b"))
			c.expect(200, "lane b")
			c.expectHangUp(idleTime)
		}
	})
}

func TestABodyThatFollowsAtOnceStaysInTheLane(t *testing.T) {
	withLane(t, func(_ *express.Lane, dial func() *client) {
		c := dial()
		for _, body := range []string{"short", strings.Repeat("long", 4000), "short again"} {
			request := post("/slow", body)
			_, _ = io.WriteString(c.conn, strings.TrimSuffix(request, body))
			time.Sleep(time.Millisecond)
			c.send(body).expect(200, "lane "+body)
		}
		// What comes with the end of a body is the next request.
		request := post("/", "first")
		_, _ = io.WriteString(c.conn, request[:len(request)-1])
		time.Sleep(time.Millisecond)
		c.send("t"+post("/", "second")).expect(200, "lane first")
		c.expect(200, "lane second")
	})
}

func TestALongBodyIsTheHandlersToRead(t *testing.T) {
	long := strings.Repeat(post("/", "smuggled"), 2000)
	inParts := func(path string) (first, rest string) {
		request := post(path, long)
		return request[:len(request)/2], request[len(request)/2:]
	}
	withLane(t, func(_ *express.Lane, dial func() *client) {
		c := dial()
		for _, path := range []string{"/", "/impatient"} {
			first, rest := inParts(path)
			c.send(first, rest+post("/", "next")).expect(200, "lane "+long)
			c.expect(200, "lane next")
		}
		c.send(post("/impatient", long)).expect(200, "lane "+long)
		c.expectHangUp(idleTime - time.Second)

		first, rest := inParts("/drained")
		c = dial()
		c.send(first).expect(200, "no")
		c.send(rest, post("/", "next")).expect(200, "lane next")
		c.send(first).expect(200, "no")
		c.expectHangUp(2 * time.Second)

		first, _ = inParts("/impatient")
		c = dial().send(first)
		if !c.expect(200, "lane cut short").Close {
			t.Error("the answer to a late body does not say that it is the last")
		}
		c.expectHangUp(0)

		c = dial().send(post("/unread", long))
		c.expect(200, "no")
		if rest, _ := io.ReadAll(c.in); len(rest) > 0 {
			t.Errorf("an unread body was answered with %.80q", rest)
		}
	})
	withLane(t, func(lane *express.Lane, dial func() *client) {
		first, rest := inParts("/")
		c := dial().send(first)
		lane.Close()
		c.send(rest).expect(200, "lane "+long)
		c.expectHangUp(0)
	})
}

func TestAllElseGoesToTheStandardServerWithNoByteLost(t *testing.T) {
	withLane(t, func(_ *express.Lane, dial func() *client) {
		request, long := post("/", "body"), strings.Repeat("x", 17_000)
		for cut := 1; cut < len(request); cut++ {
			c := dial()
			c.send(request).expect(200, "lane body")
			c.send(request[:cut], request[cut:]).expect(200, "standard body")
			c.send(request).expect(200, "standard body")
		}
		dial().send(post("/other", "")).expect(200, "standard ")
		dial().send(post("/other", long)).expect(200, "standard "+long)
		c := dial().send(post("/", "1") + post("/", "2"))
		c.expect(200, "standard 1")
		c.expect(200, "standard 2")
	})
}

func TestSlowClientsGetNoMoreTime(t *testing.T) {
	withLane(t, func(_ *express.Lane, dial func() *client) {
		dial().expectHangUp(headTime)
		dial().send("", "", "POST").expectHangUp(headTime - 3*time.Second)
		dial().send(post("/", "")).expectHangUp(idleTime - time.Second)
		dial().send(post("/", ""), "POST").expectHangUp(headTime - time.Second)
	})
}

func TestCloseLetsRequestsFinishAndAbortDoesNot(t *testing.T) {
	withLane(t, func(lane *express.Lane, dial func() *client) {
		idle, busy := dial().send(post("/", "")), dial().send(post("/slow", ""))
		lane.Close()
		idle.expectHangUp(0)
		start := time.Now()
		if lane.Drain(context.Background()); time.Since(start) < headTime {
			t.Error("Drain did not wait")
		}
		if !busy.expect(200, "lane ").Close {
			t.Error("the last answer does not say that it is")
		}
	})
	withLane(t, func(lane *express.Lane, dial func() *client) {
		busy := dial().send(post("/slow", ""))
		lane.Abort()
		busy.expectHangUp(0)
	})
}

func TestHeadsAreLimitedInLinesAndBodiesAreNot(t *testing.T) {
	withLane(t, func(_ *express.Lane, dial func() *client) {
		lines := strings.Repeat("\n", 10_000)
		c := dial().send(strings.Repeat(post("/other", lines), 3), strings.Repeat(post("/other", ""), 50))
		for range 3 {
			c.expect(200, "standard "+lines)
		}
		for range 50 {
			c.expect(200, "standard ")
		}
		c.send("GET /other HTTP/1.1\r\nHost: x\r\n"+strings.Repeat("a: b\r\n", 97)+"\r\n").expect(200, "standard ")
		c.send("GET /other HTTP/1.1\r\nHost: x\r\n" + strings.Repeat("a: b\r\n", 98) + "\r\n")
		if r, err := http.ReadResponse(c.in, nil); err != nil || r.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
			t.Errorf("a head of 101 lines got %v, %v", r, err)
		}
	})
}

func TestOnlyOurClientsAreSentBackToTheLane(t *testing.T) {
	withLane(t, func(_ *express.Lane, dial func() *client) {
		for field, want := range map[string]bool{"Keelhaul-Echo": true, "Other": false} {
			c, closed := dial(), false
			c.send(post("/other", "")).expect(200, "standard ")
			for i := 0; i < 1000 && !closed; i++ {
				closed = c.send("GET / HTTP/1.1\r\nHost: h\r\n"+field+": 1\r\n\r\n").expect(200, "standard ").Close
			}
			if closed != want {
				t.Errorf("with the field %s, closed is %v", field, closed)
			}
		}
	})
}
