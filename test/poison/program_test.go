// Package poison_test gives clusters an application whose bugs Go cannot recover from,
// under virtual time and on real processes.
package poison_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/fatal"
)

// The test program doubles as a node, and so as its worker.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		keelhaul.App{Types: types, Setup: func(n *keelhaul.Node) error {
			n.Services = []actor.Provider{provider}
			return nil
		}}.Main()
	}
	os.Exit(m.Run())
}

// Bug says what goes wrong. The zero value does nothing.
type Bug string

type nilError struct{ code string }

func (e *nilError) Error() string { return e.code }

type unprintable struct{}

func (u unprintable) Error() string { panic(u) }

// mendedAt is two minutes into virtual time.
var mendedAt = time.Date(2000, 1, 1, 0, 2, 0, 0, time.UTC)

func (b Bug) bite() error {
	switch b {
	case "die":
		fatal.Die()
	case "die for now": // as if a mended program were deployed
		if time.Now().Before(mendedAt) {
			fatal.Die()
		}
	case "die slowly":
		time.Sleep(time.Second)
		fatal.Die()
	case "die just in time":
		time.Sleep(1900 * time.Millisecond)
		fatal.Die()
	case "slow":
		time.Sleep(1500 * time.Millisecond)
	case "hang":
		time.Sleep(50 * time.Second)
	case "goexit":
		runtime.Goexit()
	case "nil":
		var err *nilError
		return err
	case "unprintable":
		panic(unprintable{})
	case "overflow":
		return fmt.Errorf("it came back with %d", recurse(0))
	case "exit":
		log.Fatal("the tariff is missing")
	case "stray panic":
		go func() { panic("on another goroutine") }()
		select {}
	case "fire and forget":
		go func() { panic("after the call has returned") }()
	case "hoard":
		for {
			hoard = append(hoard, bytes.Repeat([]byte{1}, 1<<20))
		}
	case "compute":
		defer computing.Add(-1)
		if runs := computing.Add(1); int(runs) > runtime.GOMAXPROCS(0)+1 {
			return fmt.Errorf("%d runs share the processors", runs)
		}
		for began := time.Now(); time.Since(began) < 60*time.Millisecond; {
		}
	case "spin":
		for {
			_ = time.Now()
		}
	}
	return nil
}

var (
	hoard     [][]byte
	computing atomic.Int32
)

func recurse(n int) int {
	if n < 0 {
		return 0
	}
	return 1 + recurse(n+1)
}

type Box struct {
	Done    int
	Replies int
	Shown   onShow
}

const Notes actor.Collection[Box, string, int] = "notes"

// onShow is a bug that bites whoever decodes it from mendedAt on, as a new release might.
type onShow struct{ Bug Bug }

func init() { actor.ByMethods[onShow]("json") }

func (s *onShow) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*struct{ Bug Bug })(s)); err != nil || time.Now().Before(mendedAt) {
		return err
	}
	return s.Bug.bite()
}

// Do counts, unless its bug gets in the way. It keeps a note of each count and reads them all.
type Do struct{ Bug Bug }

func (m Do) Answer(t *actor.Turn[Box]) (notes int, err error) {
	if m.Bug == "refuse" {
		return 0, errors.New("no")
	}
	err = m.Bug.bite()
	t.State.Done++
	Notes.Put(t, fmt.Sprint(t.State.Done), t.State.Done)
	for range Notes.Scan(t, "", actor.MaxScan) {
		notes++
	}
	return notes, err
}

// Later has a Do done by a timer, by mail to another box, or by the provider, or plants it for readers.
type Later struct {
	By    string
	Bug   Bug
	After time.Duration
}

func (m Later) Apply(t *actor.Turn[Box]) error {
	switch m.By {
	case "timer":
		t.SetTimer("t", m.After, Fire{m.Bug})
	case "mail":
		actor.Send(t, t.Key()+"'", Fire{m.Bug})
	case "call":
		actor.Call(t, Outside, m.Bug, Replied{})
	case "read":
		t.State.Shown.Bug = m.Bug
	}
	return nil
}

type Fire Do

func (m Fire) Apply(t *actor.Turn[Box]) error {
	_, err := Do(m).Answer(t)
	return err
}

type Replied struct{}

func (Replied) Resume(t *actor.Turn[Box], _ string, err error) error {
	t.State.Replies++
	return err
}

const Outside actor.Service[Bug, string] = "outside"

var provider = Outside.Provide(func(_ context.Context, _ string, b Bug) (string, error) {
	return "ok", b.bite()
}, actor.Limits{Concurrency: 2, Timeout: time.Second})

var types = []actor.Definition{actor.Define("box", actor.Holds(Notes),
	actor.OnQuestion[Do]("do"), actor.On[Later]("later"), actor.On[Fire]("fire"), actor.OnAnswer[Replied]("replied"))}
