package actortest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/worker"
)

// ServeWorker keeps a [World] for a test in another language, until that closes the pipes. The test's process is
// the worker too, so its mocks and breakpoints work. Go's own tests have no use for it.
func ServeWorker(pipes io.ReadWriter) error {
	conn := worker.NewConn(pipes)
	s := &workerWorld{World: New(remoteTest{}), runner: worker.Direct{Conn: conn}}
	for {
		kind, content, err := conn.Receive()
		var c command
		if err == io.EOF {
			return nil
		} else if err != nil || kind != worker.KindWorld || json.Unmarshal(content, &c) != nil {
			return cmp.Or(err, errors.New("this command is for a worker's library to run"))
		}
		result, err := json.Marshal(s.try(c))
		if err == nil {
			err = conn.Send(worker.KindWorld, result)
		}
		if err != nil {
			return err
		}
	}
}

// remoteTest turns a world's failures into panics, which end one command.
type remoteTest struct{ testing.TB }

type testFailure string

func (remoteTest) Helper() {}

func (remoteTest) Fatalf(format string, args ...any) {
	panic(testFailure(worker.Reword(strings.TrimPrefix(fmt.Sprintf(format, args...), "actortest: "))))
}

type workerWorld struct {
	*World
	runner worker.Runner
}

type command struct {
	Do, Type, Key, Name string
	Body                json.RawMessage // a message, or a hello
	Microseconds        int64
	Where               map[string]string
}

// result has one of its fields at most.
type result struct {
	Value   any     `json:"value,omitempty"`
	Refused *string `json:"refused,omitempty"`
	NotYet  *string `json:"not_yet,omitempty"`
	Failed  string  `json:"failed,omitempty"`
}

func (s *workerWorld) try(c command) (r result) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case testFailure:
			r = result{Failed: string(failure)}
		default:
			panic(failure)
		}
	}()
	span := time.Duration(c.Microseconds) * time.Microsecond
	switch c.Do {
	case "deploy":
		s.deploy(c.Body)
	case "now":
		r.Value = s.now
	case "advance":
		s.Advance(span)
	case "outage":
		s.Outage(span)
	case "allow_parking":
		s.AllowParking()
	case "parked":
		r.Value = s.listParked()
	case "find":
		r.Value = s.findKeys(c)
	case "send_json":
		var text string
		s.must(json.Unmarshal(c.Body, &text))
		c.Body = []byte(text)
		return s.sendFor(c)
	case "send":
		return s.sendFor(c)
	default:
		r.Value = s.about(s.actorOf(c), c)
	}
	return r
}

func (s *workerWorld) deploy(greeting []byte) {
	hello, err := worker.ParseHello(worker.KindHello, greeting)
	s.must(err)
	types, providers, err := actor.OfWorker(hello.Manifest, s.runner)
	s.must(err)
	s.providers = providers
	s.Deploy(types)
}

func (s *workerWorld) actorOf(c command) ident.Actor {
	if s.types[c.Type] == nil {
		s.t.Fatalf("the world has no actor type %q", c.Type)
	} else if !ident.ValidKey(c.Key) {
		s.t.Fatalf("%.40q is not a key: use 1 to %d bytes of UTF-8", c.Key, ident.MaxKeyBytes)
	}
	return ident.Actor{Type: c.Type, Key: c.Key}
}

func (s *workerWorld) sendFor(c command) result {
	reply, err := s.sendBody(s.actorOf(c), c.Name, c.Body)
	switch {
	case errors.Is(err, ErrNotYet):
		return result{NotYet: new(strings.TrimPrefix(err.Error(), ErrNotYet.Error()+": "))}
	case err != nil:
		return result{Refused: new(err.Error())}
	}
	return result{Value: string(reply)}
}

// about gives a worker's values as strings of JSON, which only their own types may decode.
func (s *workerWorld) about(a ident.Actor, c command) any {
	typ, stored := s.types[a.Type], s.actors[a]
	switch c.Do {
	case "read":
		view, err := typ.View(stored.state)
		s.must(err)
		return string(view)
	case "items":
		items, from := [][2]string{}, app.ItemRow(c.Name, "")
		s.must(stored.rows.Scan(from, app.ItemRow(c.Name, app.AfterKeys), func(r app.Row) bool {
			view, err := typ.ViewItem(c.Name, r.Value)
			s.must(err)
			items = append(items, [2]string{r.Name[len(from):], string(view)})
			return true
		}))
		return items
	case "timers":
		due := map[string]time.Time{}
		for _, t := range s.timers {
			if t.to == a && t.exchange == "" {
				due[t.timer] = t.due
			}
		}
		return due
	case "history":
		return listTurns(stored.history)
	case "delay":
		s.delayed[a] = true
	case "deliver":
		delete(s.delayed, a)
		s.settle()
	default:
		s.t.Fatalf("this keelhaul-node does not know the command %q: install it and the library from one release", c.Do)
	}
	return nil
}

func listTurns(history []Turn) []map[string]any {
	turns := []map[string]any{}
	for _, t := range history {
		turn := map[string]any{"time": t.Time, "message": t.Message, "body": t.Body, "sender": t.From, "timer": t.Timer}
		if t.Refusal != nil {
			turn["refused"] = t.Refusal.Error()
		}
		turns = append(turns, turn)
	}
	return turns
}

func (s *workerWorld) listParked() []map[string]string {
	parked := []map[string]string{}
	for _, p := range s.parked {
		parked = append(parked, map[string]string{"to": p.To, "message": p.Message, "failure": p.Failure.Error()})
	}
	return parked
}

func (s *workerWorld) findKeys(c command) []string {
	conditions := url.Values{}
	for name, text := range c.Where {
		conditions.Set(name, text)
	}
	c.Key = "any"
	return append([]string{}, s.find(s.actorOf(c).Type, c.Name, conditions)...)
}
