// Package memory_test gives real nodes the largest legal work, from callers that take
// their time, and asks the kernel how much memory each node ever had.
package memory_test

import (
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

// TestMain makes the test binary the nodes' program too.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		keelhaul.App{Types: []actor.Definition{actor.Define("crate",
			actor.On[fill]("fill"), actor.OnQuestion[export]("export"), actor.On[touch]("touch"),
			actor.OnQuestion[touches]("touches"), actor.On[arm]("arm"), actor.On[scatter]("scatter"),
			actor.OnQuestion[recite]("recite"),
		)}}.Main()
	}
	os.Exit(m.Run())
}

type crate struct {
	Load    string
	Touches int
}

// noise is text that the store cannot compress much.
func noise(bytes, seed int) string {
	text := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(text) // cannot fail
	for i, b := range text {
		text[i] = 'a' + b%26
	}
	return string(text)
}

// fill makes a large state of a small message.
type fill struct{ Bytes, Seed int }

func (m fill) Apply(t *actor.Turn[crate]) error {
	t.State.Load = noise(m.Bytes, m.Seed)
	return nil
}

// export makes a large reply of one.
type export struct{ Bytes, Seed int }

func (m export) Answer(*actor.Turn[crate]) (string, error) { return noise(m.Bytes, m.Seed), nil }

// recite takes its time, and then replies with a text that the program has anyway.
type recite struct{ Bytes int }

var epic = sync.OnceValue(func() string { return noise(4<<20, 0) })

func (m recite) Answer(*actor.Turn[crate]) (string, error) {
	time.Sleep(100 * time.Millisecond)
	return epic()[:m.Bytes], nil
}

type touch struct{ Note string }

func (touch) Apply(t *actor.Turn[crate]) error {
	t.State.Touches++
	return nil
}

type touches struct{}

func (touches) Answer(t *actor.Turn[crate]) (int, error) { return t.State.Touches, nil }

// arm sets a timer that touches the crate.
type arm struct {
	AtMs  int64
	Bytes int
}

func (m arm) Apply(t *actor.Turn[crate]) error {
	t.SetTimer("t", time.UnixMilli(m.AtMs).Sub(t.Now()), touch{noise(m.Bytes, 0)})
	return nil
}

// scatter touches other crates by mail.
type scatter struct {
	To    []actor.Key[crate]
	Bytes int
}

func (m scatter) Apply(t *actor.Turn[crate]) error {
	for i, to := range m.To {
		actor.Send(t, to, touch{noise(m.Bytes, i)})
	}
	return nil
}
