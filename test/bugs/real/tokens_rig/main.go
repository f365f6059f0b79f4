//go:build ignore

// Boxes that do what their messages say, and reply with all that they saw.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

var shelves = []actor.Collection[Box, string, string]{"a", "a-b", "a.b", "b"}

const Bank actor.Service[Debit, string] = "bank"

type Box struct {
	Text  string            `json:"text"`
	Num   int64             `json:"num"`
	Pad   string            `json:"pad,omitempty"`
	Notes map[string]string `json:"notes,omitempty"`
}

func (b *Box) note(name, text string) {
	if b.Notes == nil {
		b.Notes = map[string]string{}
	}
	b.Notes[name] += text + ";"
}

type Op struct {
	Do   string `json:"do"`
	C    int    `json:"c,omitempty"`
	Key  string `json:"key,omitempty"`
	Text string `json:"text,omitempty"`
	N    int    `json:"n,omitempty"`
	Of   int    `json:"of,omitempty"`
	Size int    `json:"size,omitempty"`
	Seed uint64 `json:"seed,omitempty"`
	Ops  []Op   `json:"ops,omitempty"`
}

type Run struct {
	Ops []Op `json:"ops"`
}

func (m Run) Answer(t *actor.Turn[Box]) ([]string, error) { return run(t, m.Ops) }

// Other is a second name for the same thing.
type Other Run

func (m Other) Answer(t *actor.Turn[Box]) ([]string, error) { return run(t, m.Ops) }

type Mail Run

func (m Mail) Apply(t *actor.Turn[Box]) error {
	_, err := run(t, m.Ops)
	return err
}

type Asked struct{ Name string }

func (m Asked) Resume(t *actor.Turn[Box], reply []string, err error) error {
	t.State.note(m.Name, fmt.Sprintf("%q %T %v", reply, err, err))
	return nil
}

type Debit struct {
	Do   string
	Size int
}

type Called struct{ Name string }

func (m Called) Resume(t *actor.Turn[Box], reply string, err error) error {
	t.State.note(m.Name, fmt.Sprintf("%d %.20s %T %v", len(reply), reply, err, err))
	return nil
}

//go:noinline
func deep(n int) int { return deep(n+1) + 1 }

//go:noinline
func abort(card int) int {
	_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGABRT) // what a failed assertion in a C library does
	time.Sleep(time.Second)
	return card
}

//go:noinline
func hold(pair [2]int, f func()) [2]int {
	f()
	return pair
}

func harm(do, text string, n int) {
	switch do {
	case "panic":
		panic(text)
	case "panic_nil":
		panic(nil)
	case "index":
		_ = []int{}[n]
	case "goexit":
		runtime.Goexit()
	case "exit":
		os.Exit(3)
	case "overflow":
		deep(0)
	case "go_panic":
		go func() { panic(text) }()
		time.Sleep(time.Second)
	case "abort":
		runtime.LockOSThread()
		hold([2]int{n, n}, func() { abort(n) })
	case "leak":
		var all [][]byte
		for {
			all = append(all, []byte(strings.Repeat("x", 1<<20)))
		}
	case "spin":
		for {
		}
	case "sleep":
		time.Sleep(time.Duration(n) * time.Millisecond)
	case "compute": // about n ms of a processor
		block := make([]byte, 1<<10)
		for i := range n * 1000 {
			for j := range block {
				block[j] = block[(j+i)&1023]*31 + byte(j)
			}
		}
	}
}

func run(t *actor.Turn[Box], ops []Op) (saw []string, _ error) {
	for _, op := range ops {
		c, random, sum := shelves[op.C], rand.New(rand.NewPCG(op.Seed, 1)), sha256.New()
		key := func(i int) string {
			if op.Seed == 0 {
				return fmt.Sprintf("%s%06d", op.Key, op.Of+i)
			}
			return fmt.Sprintf("%s%06d", op.Key, random.IntN(op.Of))
		}
		switch op.Do {
		case "put":
			for i := range op.N {
				c.Put(t, key(i), op.Text+strings.Repeat("v", op.Size))
			}
		case "delete":
			for i := range op.N {
				c.Delete(t, key(i))
			}
		case "get":
			for i := range op.N {
				v, ok := shelves[(op.C+i*op.Size)%len(shelves)].Get(t, key(i))
				fmt.Fprintln(sum, v, ok)
			}
			saw = append(saw, fmt.Sprintf("%x", sum.Sum(nil)[:6]))
		case "scan", "drain":
			n := 0
			for k, v := range c.Scan(t, op.Key, op.N) {
				if fmt.Fprintln(sum, k, v); op.Do == "drain" {
					c.Delete(t, k)
				}
				n++
			}
			saw = append(saw, fmt.Sprintf("%d %d %x", c.Len(t), n, sum.Sum(nil)[:6]))
		case "set":
			t.State.Text, t.State.Num, t.State.Pad = op.Text, int64(op.N), strings.Repeat("p", op.Size)
		case "add":
			t.State.Num += int64(op.N)
			saw = append(saw, fmt.Sprint(t.State.Num))
		case "note":
			t.State.note(op.Key, fmt.Sprint(op.Text, t.Beats() > 0, t.Due().IsZero(), t.Now().Location()))
		case "now":
			saw = append(saw, fmt.Sprint(t.Now().UnixMilli()), fmt.Sprint(time.Now().UnixMilli()))
		case "stamp":
			t.State.note(op.Key, fmt.Sprint(time.Now().UnixMilli()))
		case "reply":
			saw = append(saw, op.Text+strings.Repeat("r", op.Size))
		case "mail":
			actor.Send(t, actor.Key[Box](op.Key), Mail{op.Ops})
		case "timer":
			t.SetTimer(op.Key, time.Duration(op.N)*time.Millisecond, Mail{op.Ops})
		case "repeat":
			t.RepeatTimer(op.Key, t.Now(), time.Duration(op.N)*time.Millisecond, Mail{op.Ops})
		case "cancel":
			t.CancelTimer(op.Key)
		case "ask":
			actor.Ask(t, actor.Key[Box](op.Key), Run{op.Ops}, time.Duration(op.N)*time.Millisecond, Asked{op.Text})
		case "call":
			options := []actor.CallOption{actor.Named(op.Key), actor.Retry{Attempts: op.Of}}
			if op.N > 0 {
				options = append(options, actor.Deadline(time.Duration(op.N)*time.Millisecond))
			}
			actor.Call(t, Bank, Debit{op.Text, op.Size}, Called{op.Key}, options...)
		case "uncall":
			actor.CancelCall(t, Bank, actor.Named(op.Key))
		case "end":
			t.End()
		case "erase":
			t.Erase()
		case "refuse":
			return nil, errors.New(op.Text + strings.Repeat("e", op.Size))
		case "refuse_while":
			if _, err := os.Stat(op.Key); err == nil {
				return nil, errors.New(op.Text)
			}
		case "not_yet":
			return nil, actor.NotYet("%s", op.Text)
		default:
			harm(op.Do, op.Text, op.N)
		}
	}
	return saw, nil
}

func debit(ctx context.Context, _ string, d Debit) (string, error) {
	switch d.Do {
	case "refuse":
		return "", &actor.Refusal{Reason: strings.Repeat("n", d.Size)}
	case "fail":
		return "", errors.New(strings.Repeat("f", d.Size))
	case "not_sent":
		return "", fmt.Errorf("no line: %w", actor.ErrNotSent)
	case "later":
		return "", actor.RetryAfter(300*time.Millisecond, actor.ErrNotSent)
	case "wait":
		<-ctx.Done()
		return "", ctx.Err()
	}
	harm(d.Do, "in the provider", d.Size)
	return strings.Repeat("k", d.Size), nil
}

type Depot struct{ N int }

type Count struct{}

func (Count) Apply(t *actor.Turn[Depot]) error {
	t.State.N++
	return nil
}

func main() {
	parts := []actor.Part[Box]{
		actor.Feed[Box](), actor.OnQuestion[Run]("run"), actor.OnQuestion[Other]("other"), actor.On[Mail]("mail", actor.Internal),
		actor.OnAnswer[Asked]("asked"), actor.OnAnswer[Called]("called"),
		actor.Index("text", 1, func(b Box) (string, bool) { return b.Text, b.Num%3 != 1 }),
		actor.Index("root", 1, func(b Box) (float64, bool) { return math.Sqrt(float64(b.Num)), true }),
	}
	for _, c := range shelves {
		parts = append(parts, actor.Holds(c))
	}
	keelhaul.App{
		Types: []actor.Definition{actor.Define("box", parts...), actor.Define("depot", actor.On[Count]("count"))},
		Setup: func(n *keelhaul.Node) error {
			loading, _ := time.ParseDuration(os.Getenv("SETUP_TAKES")) // as to load a table of rates
			time.Sleep(loading)
			if line := os.Getenv("SETUP_LOGS"); line != "" {
				n.Log.Info(line)
			}
			n.Services = []actor.Provider{Bank.Provide(debit, actor.Limits{Timeout: 2 * time.Second})}
			return nil
		},
	}.Main()
}
