// The program that the nodes run: one actor type whose turns check.py can replay.
package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Cell struct {
	N     int64  `json:"n"`
	H     uint32 `json:"h"`     // a hash of every applied turn's position and tag
	Nonce uint32 `json:"nonce"` // drawn by the last applied turn, so that a run that was not saved shows
	Color string `json:"color"`
	Rank  int64  `json:"rank"`
	Next  int64  `json:"next"` // the beat that is due
	Bad   int64  `json:"bad"`  // beats that were out of step
	Pad   string `json:"pad"`
}

type Op struct {
	Tag         string   `json:"tag"`
	At          uint64   `json:"at,omitempty"` // the sending turn, and its nonce
	Nonce       uint32   `json:"nonce,omitempty"`
	Refuse      bool     `json:"refuse,omitempty"`
	PanicUntil  int64    `json:"panic_until,omitempty"`
	EarlyUntil  int64    `json:"early_until,omitempty"`
	Fails       string   `json:"fails,omitempty"` // how, if not by a panic: hang, exit or goroutine
	SleepMs     int64    `json:"sleep_ms,omitempty"`
	Color       string   `json:"color,omitempty"`
	Rank        int64    `json:"rank,omitempty"`
	Splice      []int    `json:"splice,omitempty"` // at, cut, offset in the pool, length, cap
	Put         []Put    `json:"put,omitempty"`
	Del         []string `json:"del,omitempty"`
	Scan        string   `json:"scan,omitempty"`
	Mail        []Out    `json:"mail,omitempty"`
	Timers      []Out    `json:"timers,omitempty"`
	Cancel      string   `json:"cancel,omitempty"`
	Every       int64    `json:"every,omitempty"`
	Calls       []Dial   `json:"calls,omitempty"`
	CancelCall  string   `json:"cancel_call,omitempty"`
	End         bool     `json:"end,omitempty"`
	EraseItself bool     `json:"erase,omitempty"`
}
type Put struct {
	K   string `json:"k"`
	Off int    `json:"off"`
	Len int    `json:"len"`
}

// Out is mail, a question (with Ms) or a timer. Op is JSON.
type Out struct {
	To string `json:"to"`
	Ms int64  `json:"ms,omitempty"`
	Op string `json:"op"`
}
type Dial struct {
	Tag      string `json:"tag"`
	Name     string `json:"name,omitempty"`
	Ms       int64  `json:"ms,omitempty"`
	Attempts int    `json:"attempts,omitempty"`
}
type Reply struct {
	Tag   string `json:"tag"`
	Pos   uint64 `json:"pos"`
	H     uint32 `json:"h"`
	Nonce uint32 `json:"nonce"`
	Prev  uint32 `json:"prev"`
}
type Debit struct {
	Tag   string `json:"tag"`
	Key   string `json:"key"`
	At    uint64 `json:"at"`
	Nonce uint32 `json:"nonce"`
}
type Receipt struct {
	Serial int64 `json:"serial"`
}

const (
	Items actor.Collection[Cell, string, string] = "items"
	Bank  actor.Service[Debit, Receipt]          = "bank"
)

var pool = func() string {
	var b bytes.Buffer
	for i := range 1 << 14 {
		sum := sha256.Sum256(fmt.Append(nil, i))
		b.WriteString(hex.EncodeToString(sum[:]))
	}
	return b.String()
}()

func crc(s string) uint32      { return crc32.ChecksumIEEE([]byte(s)) }
func ms(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

func step(t *actor.Turn[Cell], what string) {
	s := &t.State
	s.N, s.H, s.Nonce = s.N+1, crc(fmt.Sprintf("%d|%d|%s", s.H, t.Position(), what)), rand.Uint32()|1
}

func (m Op) Answer(t *actor.Turn[Cell]) (Reply, error) {
	s, now, prev := &t.State, t.Now().UnixMilli(), t.State.Nonce
	time.Sleep(ms(m.SleepMs))
	switch {
	case now >= m.PanicUntil:
	case m.Fails == "hang": // and goes on using its turn once it is abandoned
		for end := time.Now().Add(3500 * time.Millisecond); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			for range Items.Scan(t, fmt.Sprint("k", rand.IntN(60)), 3) {
			}
		}
	case m.Fails == "exit":
		os.Exit(77)
	case m.Fails == "goroutine":
		go panic("planned boom")
		time.Sleep(time.Second)
	}
	if m.Color != "" {
		s.Color = m.Color
	}
	if m.Rank != 0 {
		s.Rank = m.Rank
	}
	if p := m.Splice; p != nil {
		at := p[0] % (len(s.Pad) + 1)
		s.Pad = s.Pad[:at] + pool[p[2]:p[2]+p[3]] + s.Pad[min(at+p[1], len(s.Pad)):]
		s.Pad = s.Pad[:min(len(s.Pad), p[4])]
	}
	saw := "" // what the handler reads goes into the hash
	for _, p := range m.Put {
		old, _ := Items.Get(t, p.K)
		saw += fmt.Sprint(crc(old), ",")
		Items.Put(t, p.K, m.Tag+pool[p.Off:p.Off+p.Len])
	}
	for _, k := range m.Del {
		Items.Delete(t, k)
	}
	if m.Scan != "" {
		for k, v := range Items.Scan(t, m.Scan, 10) {
			saw += fmt.Sprint(k, "=", crc(v), ",")
		}
		saw += fmt.Sprint(Items.Len(t))
	}
	step(t, fmt.Sprintf("%s|%d|%s", m.Tag, crc(s.Pad), saw))
	inner := func(o Out) (op Op) {
		_ = json.Unmarshal([]byte(o.Op), &op)
		op.At, op.Nonce = t.Position(), s.Nonce
		return op
	}
	for _, o := range m.Mail {
		if op := inner(o); o.Ms > 0 {
			actor.Ask(t, actor.Key[Cell](o.To), op, ms(o.Ms), Answered{op.Tag, now})
		} else {
			actor.Send(t, actor.Key[Cell](o.To), Note{op})
		}
	}
	if m.Cancel != "" {
		t.CancelTimer(m.Cancel)
	}
	for _, o := range m.Timers {
		t.SetTimerAt(o.To, time.UnixMilli(now+o.Ms), Note{inner(o)})
	}
	if m.Every > 0 {
		s.Next = now + m.Every
		t.RepeatTimer("beat", time.UnixMilli(s.Next), ms(m.Every), Beat{m.Every, now + 8000})
	}
	for _, c := range m.Calls {
		options := []actor.CallOption{actor.Retry{Attempts: c.Attempts, LongestWait: time.Second}}
		if c.Name != "" {
			options = append(options, actor.Named(c.Name))
		}
		if c.Ms > 0 {
			options = append(options, actor.Deadline(ms(c.Ms)))
		}
		actor.Call(t, Bank, Debit{c.Tag, string(t.Key()), t.Position(), s.Nonce}, Paid{c.Tag, now}, append(options, actor.Independent())...)
	}
	if m.CancelCall != "" {
		actor.CancelCall(t, Bank, actor.Named(m.CancelCall))
	}
	reply := Reply{m.Tag, t.Position(), s.H, s.Nonce, prev}
	if m.EraseItself {
		t.Erase()
	} else if m.End {
		t.End()
	}
	switch { // last, so that all of the above must be discarded
	case now < m.PanicUntil:
		panic("planned")
	case now < m.EarlyUntil:
		return Reply{}, actor.NotYet("early")
	case m.Refuse:
		return Reply{}, errors.New("no:" + m.Tag)
	}
	return reply, nil
}

type Note struct {
	Op Op `json:"op"`
}

func (m Note) Apply(t *actor.Turn[Cell]) error { _, err := m.Op.Answer(t); return err }

type Hook struct {
	Tag string `json:"tag"`
}

func (m Hook) Answer(t *actor.Turn[Cell]) (Reply, error) { return Op{Tag: m.Tag}.Answer(t) }

type Beat struct {
	Every int64 `json:"every"`
	Until int64 `json:"until"`
}

func (m Beat) Apply(t *actor.Turn[Cell]) error {
	step(t, "beat")
	due, now := t.Due().UnixMilli(), t.Now().UnixMilli()
	if due != t.State.Next || due+int64(t.Beats()-1)*m.Every > now {
		t.State.Bad++
	}
	if t.State.Next = due + int64(t.Beats())*m.Every; now > m.Until {
		t.CancelTimer("beat")
	}
	return nil
}

// Some sequels are too early for their first second.
type Answered struct {
	Tag   string `json:"tag"`
	Since int64  `json:"since"`
}
type Paid Answered

func (m Answered) resume(t *actor.Turn[Cell], what string) error {
	if step(t, what); crc(m.Tag)%300 == 0 && t.Now().UnixMilli() < m.Since+1000 {
		return actor.NotYet("early")
	}
	return nil
}

func (m Answered) Resume(t *actor.Turn[Cell], _ Reply, _ error) error { return m.resume(t, "answered") }
func (m Paid) Resume(t *actor.Turn[Cell], _ Receipt, _ error) error {
	return Answered(m).resume(t, "paid")
}

var Cells = actor.Define("cell", actor.Feed[Cell](), actor.Holds(Items),
	actor.Index("color", 1, func(c Cell) (string, bool) { return c.Color, c.Color != "" && c.Color != "none" }),
	actor.OnQuestion[Op]("op"), actor.On[Note]("note", actor.Internal), actor.On[Beat]("beat", actor.Internal),
	actor.OnQuestion[Hook]("hook", actor.IgnoreUnknown, actor.IDFrom("/tag"), actor.KeyFrom("/key")),
	actor.OnAnswer[Answered]("answered"), actor.OnAnswer[Paid]("paid"))

// Fillers crowd the cells out of memory, and have a message whose id is forgotten.
type Filler struct{ N int }
type Count struct{}
type Brief struct{}

func (Count) Answer(t *actor.Turn[Filler]) (int, error) { t.State.N++; return t.State.N, nil }
func (Brief) Apply(t *actor.Turn[Filler]) error         { t.State.N++; return nil }

var Fillers = actor.Define("filler", actor.OnQuestion[Count]("count"), actor.On[Brief]("brief", actor.ForgetID))

func serve() {
	cells := Cells
	var version uint32 // of the index "rank"; a deploy changes it, and 0 leaves it out
	if fmt.Sscan(os.Getenv("RANK_VERSION"), &version); version > 0 {
		cells = actor.With(cells, actor.Index("rank", version, func(c Cell) (int64, bool) { return c.Rank, true }))
	}
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	keelhaul.App{Types: []actor.Definition{cells, Fillers}, Setup: func(n *keelhaul.Node) error {
		n.Services = []actor.Provider{Bank.Provide(func(ctx context.Context, key string, d Debit) (r Receipt, err error) {
			var until, after int64
			if n, _ := fmt.Sscanf(d.Tag, "die-%d-%d", &until, &after); n == 2 && time.Now().UnixMilli() < until {
				time.Sleep(ms(after)) // as a leak would
				os.Exit(77)
			}
			body, _ := json.Marshal(d)
			req, _ := http.NewRequestWithContext(ctx, "POST", "http://10.9.0.1:9000/"+key, bytes.NewReader(body))
			req.GetBody = nil
			res, err := web.Do(req)
			if err != nil {
				return r, errors.New("no answer")
			}
			defer res.Body.Close()
			switch res.StatusCode {
			case 200:
				err = json.NewDecoder(res.Body).Decode(&r)
				return r, err
			case 402:
				return r, &actor.Refusal{Reason: "declined"}
			case 412:
				return r, fmt.Errorf("closed: %w", actor.ErrNotSent)
			}
			return r, errors.New("failed")
		}, actor.Limits{Timeout: 2 * time.Second})}
		return nil
	}}.Main()
}
