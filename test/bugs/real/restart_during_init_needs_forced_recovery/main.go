//go:build ignore

// Senders mail numbered letters to receivers, which note their order and how late they came.
package main

import (
	"strings"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Sender struct{ Sent map[string]int }

type Receiver struct {
	Last       map[string]int
	Count, Bad int
	Bills      int
	LatestMs   int64 // the longest that a letter has taken
}

// Post sends Letters letters of Bytes bytes each.
type Post struct {
	To             string
	Letters, Bytes int
	Pad            string `json:",omitempty"`
}

type Letter struct {
	From   string
	Number int
	SentMs int64
	Text   string
}

func (m Post) Apply(t *actor.Turn[Sender]) error {
	if t.State.Sent == nil {
		t.State.Sent = map[string]int{}
	}
	for range m.Letters {
		t.State.Sent[m.To]++
		actor.Send(t, actor.Key[Receiver](m.To), Letter{string(t.Key()), t.State.Sent[m.To], time.Now().UnixMilli(), strings.Repeat("x", m.Bytes)})
	}
	return nil
}

func (m Letter) Apply(t *actor.Turn[Receiver]) error {
	s := &t.State
	if s.Last == nil {
		s.Last = map[string]int{}
	}
	if m.From != "" {
		if m.Number != s.Last[m.From]+1 {
			s.Bad++
		}
		s.Last[m.From] = m.Number
		s.LatestMs = max(s.LatestMs, time.Now().UnixMilli()-m.SentMs)
	}
	s.Count++
	return nil
}

// Bills sends Count bills, each of which takes its receiver Ms milliseconds.
type Bills struct {
	To        string
	Count, Ms int
}

type Bill struct{ Ms int }

func (m Bills) Apply(t *actor.Turn[Sender]) error {
	for range m.Count {
		actor.Send(t, actor.Key[Receiver](m.To), Bill{m.Ms})
	}
	return nil
}

func (m Bill) Apply(t *actor.Turn[Receiver]) error {
	time.Sleep(time.Duration(m.Ms) * time.Millisecond)
	t.State.Bills++
	return nil
}

func main() {
	keelhaul.Main(
		actor.Define("sender", actor.On[Post]("post"), actor.On[Bills]("bills")),
		actor.Define("receiver", actor.On[Letter]("letter"), actor.On[Bill]("bill")),
	)
}
