package stage

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/audit/record"
)

// call is something for a client library to do: "send", "read" or "watch".
type call struct {
	Tag       int64       `json:"tag"`
	Do        string      `json:"do"`
	Key       string      `json:"key"` // a shipment's
	Message   string      `json:"message,omitempty"`
	ID        string      `json:"id,omitempty"`
	Body      record.JSON `json:"body,omitempty"`
	TimeoutMs int64       `json:"timeout_ms"`
}

// library takes calls in order, and answers each later. A watch is answered once for each turn.
type library interface {
	take(c call, answer func(record.Answer))
	close()
}

// libraries has the three clients work on the same shipments, beside the usual load.
func libraries(s *stage) {
	s.found()
	s.startShipments()
	urls := s.urls()
	settings := record.Text(object{"urls": urls, "token": s.admin, "ca": s.path("keys", "ca.crt")})
	s.drive("go", s.goLibrary(urls))
	s.drive("python", s.script("python", "python3", "-B", "-c", pythonDriver, settings, filepath.Join(s.Clients, "python", "src")))
	s.drive("typescript", s.script("typescript", "node", "--input-type=module", "-e", typescriptDriver, settings, filepath.Join(s.Clients, "typescript", "dist")))
	sleep(2)
	s.deal("kill", "stop3", "stop20", "cut", "term", "restart", "kill-all", "stop-all", "empty", "storm")
	s.finish()
}

func (s *stage) urls() (urls []string) {
	for _, n := range s.nodes() {
		urls = append(urls, n.url())
	}
	return urls
}

// patient is how many milliseconds are time enough for a send.
const patient = 30_000

// drive has a library send bursts to some shipments, read them and watch them. Many
// of its sends have too little time, so that it must give up on them and keep the order.
func (s *stage) drive(name string, lib library) {
	for _, shipment := range []string{"shipment/a/b", "shipment/a%2Fb", "shipment/?x=1#y", "shipment/船🚢", "shipment/s0", "shipment/s1"} {
		s.loop(1, 0.3, func() {
			var burst sync.WaitGroup
			for range 1 + rand.N(5) {
				burst.Add(1)
				s.sendThrough(name, lib, s.shipmentEvent(shipment, accounts), pick([]int64{2, 10, 300, patient, patient}), burst.Done)
			}
			burst.Add(1)
			e := record.Event{Kind: record.Read, Start: record.Now(), Library: name, Actor: shipment}
			lib.take(call{Do: "read", Key: keyOf(shipment), TimeoutMs: 3000}, func(a record.Answer) {
				e.Answer = a
				s.record.Add(e)
				burst.Done()
			})
			burst.Wait()
		})
		s.record.Add(record.Event{Kind: record.Watch, Library: name, Actor: shipment}) // so that one which never speaks is missed
		lib.take(call{Do: "watch", Key: keyOf(shipment)}, func(a record.Answer) {
			s.record.Add(record.Event{Kind: record.Watch, Library: name, Actor: shipment, Answer: a})
		})
	}
	s.lastLook = append(s.lastLook, lib.close)
}

func (s *stage) sendThrough(name string, lib library, m message, timeoutMs int64, done func()) {
	e := m.attempt(timeoutMs)
	e.Library, e.Serial = name, s.serials.Add(1)
	lib.take(call{Do: "send", Key: keyOf(m.actor), Message: m.name, ID: m.id, Body: record.JSON(m.body), TimeoutMs: e.TimeoutMs}, func(a record.Answer) {
		defer done()
		if s.sent(m, e, a); e.TimeoutMs >= patient {
			s.expect("libraries", "a send with time enough is settled", true, a.Settled(), name, a)
			s.record.Add(record.Event{Kind: record.Probe, Start: e.Start, Library: name, Actor: m.actor})
		}
	})
}

// goLibrary is package client.
type goLibrary struct {
	client *client.Client
	ctx    context.Context
	cancel func()
}

func (s *stage) goLibrary(urls []string) library {
	trust, err := client.Trusting(s.path("keys", "ca.crt"))
	must(err)
	c, err := client.New(client.Config{URLs: urls, TLS: trust, Token: s.admin})
	must(err)
	ctx, cancel := context.WithCancel(context.Background())
	return &goLibrary{c, ctx, cancel}
}

func (l *goLibrary) close() {
	l.cancel()
	l.client.Close()
}

func (l *goLibrary) take(c call, answer func(record.Answer)) {
	if c.Do == "watch" {
		go func() {
			for turn, err := range l.client.Watch(l.ctx, "shipment", c.Key, 1) {
				if l.ctx.Err() == nil {
					answer(translate(object{"turns": []client.Turn{turn}}, err))
				}
			}
		}()
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, time.Duration(c.TimeoutMs)*time.Millisecond)
	done := func(result any, err error) {
		cancel()
		answer(translate(result, err))
	}
	if c.Do == "read" {
		go func() { done(l.client.Read(ctx, "shipment", c.Key)) }()
		return
	}
	m := client.Message{Type: "shipment", Key: c.Key, Name: c.Message, ID: c.ID, Body: json.RawMessage(c.Body)}
	m.Ordering = pick([]client.Ordering{client.InOrder, client.InOrderNew})
	if err := l.client.Go(ctx, m, func(ack client.Ack, err error) { done(ack, err) }); err != nil {
		done(nil, err)
	}
}

// translate puts a result of the Go client in the terms of HTTP, as the scripts do for theirs.
func translate(result any, err error) (a record.Answer) {
	problem, _ := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		must(json.Unmarshal([]byte(record.Text(result)), &a))
		a.Status = 200
		return a
	case errors.Is(err, client.ErrUnknown):
		return record.Answer{Status: record.NoAnswer, Detail: err.Error()}
	case problem != nil && problem.Code == client.CodeRefused:
		return record.Answer{Status: 422, Code: "refused", Position: int64(problem.Position)}
	}
	return record.Answer{Status: record.NotApplied, Detail: err.Error()}
}

var (
	//go:embed driver.py
	pythonDriver string
	//go:embed driver.mjs
	typescriptDriver string
)

// script is a library in another process, which reads calls and writes answers, one a line.
type script struct {
	process *exec.Cmd
	calls   *json.Encoder

	mu      sync.Mutex
	answers []func(record.Answer) // by tag
	closed  bool
}

func (s *stage) script(name, program string, args ...string) library {
	l := &script{process: exec.Command(program, args...)}
	l.process.Stderr = os.Stderr
	in, err := l.process.StdinPipe()
	must(err)
	out, err := l.process.StdoutPipe()
	must(err)
	must(l.process.Start())
	l.calls = json.NewEncoder(in)
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var line struct {
				Tag int64
				record.Answer
			}
			s.decode(200, lines.Bytes(), &line)
			l.mu.Lock()
			answer := l.answers[line.Tag]
			l.mu.Unlock()
			answer(line.Answer)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if !l.closed {
			must(fmt.Errorf("the %s driver has ended: %w", name, l.process.Wait()))
		}
	}()
	return l
}

func (l *script) take(c call, answer func(record.Answer)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.Tag, l.answers = int64(len(l.answers)), append(l.answers, answer)
	must(l.calls.Encode(c))
}

func (l *script) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.process.Process.Kill()
}
