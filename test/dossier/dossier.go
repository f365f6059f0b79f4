// Package dossier is a load that erases actors while it writes and reads them, and records every answer for the checker.
package dossier

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

const typeName = "dossier"

const pages actor.Collection[Dossier, string, bool] = "pages"

// Dossiers is the actor type of [Dossier].
var Dossiers = actor.Define(typeName, actor.Feed[Dossier](), actor.Holds(pages), actor.OnQuestion[Note]("note"))

// Dossier has each note since its last erasure, in its state and as an item.
type Dossier struct {
	Notes []string `json:"notes"`
}

// Note is filed, and is its own reply.
type Note struct {
	Text  string `json:"text"`
	Erase bool   `json:"erase,omitempty"`
}

// Answer implements [actor.Question].
func (m Note) Answer(t *actor.Turn[Dossier]) (Note, error) {
	t.State.Notes = append(t.State.Notes, m.Text)
	if pages.Put(t, m.Text, true); m.Erase {
		t.Erase()
	}
	return m, nil
}

const (
	dossiers, clerks = 2, 4
	meanPause        = 500 * time.Millisecond
	settleWithin     = time.Minute
)

// Exercise runs the load until ctx ends, and then waits for its last answers.
func Exercise(ctx context.Context, config client.Config, recorder *checker.Recorder, r *rand.Rand) error {
	config.Types = []actor.Definition{Dossiers}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	patient, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	all, errs := make([]*clerk, clerks), make([]error, clerks)
	var working sync.WaitGroup
	for i := range all {
		all[i] = &clerk{Client: c, ctx: patient, recorder: recorder, number: i, key: fmt.Sprint("d", i%dossiers), rand: rand.New(rand.NewPCG(r.Uint64(), 0))}
		working.Go(func() { errs[i] = all[i].work(ctx) })
	}
	<-ctx.Done()
	defer time.AfterFunc(settleWithin, giveUp).Stop()
	working.Wait()
	for _, k := range all[:dossiers] {
		k.last = true
		errs = append(errs, k.readState(), k.readItems(), k.readHistory(), k.readFeed())
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("dossiers: %w", err)
	}
	return nil
}

// A clerk does one thing at a time to one dossier.
type clerk struct {
	*client.Client
	ctx      context.Context
	recorder *checker.Recorder
	rand     *rand.Rand
	number   int
	key      string

	sent   []sent
	cursor string // in the feed
	last   bool
}

type sent struct {
	client.Message
	erases bool
}

func (k *clerk) work(until context.Context) (err error) {
	acts := []func() error{k.sendNew, k.sendNew, k.sendNew, k.repeat, k.readState, k.readItems, k.readHistory, k.readFeed}
	for err = k.sendNew(); err == nil && wake.After(until, time.Duration(k.rand.Int64N(int64(2*meanPause)))); {
		err = acts[k.rand.IntN(len(acts))]()
	}
	return err
}

func (k *clerk) sendNew() (err error) {
	id, draw := fmt.Sprint(k.number, "/", len(k.sent)), k.rand.IntN(8)
	m := sent{client.Erasure(typeName, k.key, id), draw < 2}
	if draw > 0 {
		if m.Message, err = client.EncodeQuestion(k.Client, id, actor.Key[Dossier](k.key), Note{id, m.erases}); err != nil {
			return err
		}
	}
	k.sent = append(k.sent, m)
	if err := k.send(m); err != nil || !m.erases {
		return err
	}
	return []func() error{k.repeat, k.readHistory, k.readFeed}[k.rand.IntN(3)]() // before the host has had the rows rewritten
}

// repeat sends one of the last few messages again.
func (k *clerk) repeat() error { return k.send(k.sent[max(len(k.sent)-1-k.rand.IntN(4), 0)]) }

func (k *clerk) send(m sent) error {
	return k.look("reply", func(g *checker.Glimpse) error {
		ack, err := k.Send(k.ctx, m.Message)
		g.ID, g.Erases, g.From, g.To, g.Shown = m.ID, m.erases, ack.Position, ack.Position, textOf(ack.Reply)
		return err
	})
}

func (k *clerk) readState() error {
	return k.look("state", func(g *checker.Glimpse) error {
		var d Dossier
		read, err := k.Read(k.ctx, typeName, k.key)
		if err == nil {
			err = json.Unmarshal(read.State, &d)
		}
		g.From, g.To, g.Shown = 1, read.Position, d.Notes
		return err
	})
}

func (k *clerk) readItems() error {
	return k.look("items", func(g *checker.Glimpse) error {
		for item, err := range client.Items(k.ctx, k.Client, actor.Key[Dossier](k.key), pages, "") {
			if err != nil {
				return err
			}
			g.Shown = append(g.Shown, item.Key)
		}
		return nil
	})
}

func (k *clerk) readHistory() error {
	return k.look("history", func(g *checker.Glimpse) error {
		for turn, err := range k.History(k.ctx, typeName, k.key, 1) {
			if err != nil {
				return err
			}
			add(g, turn)
		}
		return nil
	})
}

// readFeed goes on from the clerk's cursor, and so often reads what its host has in memory. The last time it reads all.
func (k *clerk) readFeed() error {
	if k.last {
		k.cursor = ""
	}
	return k.look("feed", func(g *checker.Glimpse) error {
		for page, err := range k.Feed(k.ctx, []string{typeName}, client.FeedOptions{Cursor: k.cursor, UntilCaughtUp: true}) {
			if err != nil {
				return err
			}
			for _, turn := range page.Turns {
				if turn.Key == k.key {
					add(g, turn.Turn)
				}
			}
			k.cursor = page.Cursor
		}
		return nil
	})
}

// look records the answer that ask fills in.
func (k *clerk) look(via string, ask func(*checker.Glimpse) error) error {
	g := checker.Glimpse{Actor: typeName + "/" + k.key, Via: via, Call: k.recorder.Now(), Last: k.last}
	err := ask(&g)
	if g.Return = k.recorder.Now(); err == nil {
		k.recorder.Glimpse(g)
	}
	return err
}

func add(g *checker.Glimpse, turn client.Turn) {
	if g.To = turn.Position; g.From == 0 {
		g.From = turn.Position
	}
	if g.Shown = append(g.Shown, textOf(turn.Body)...); turn.Erases {
		g.Erasures = append(g.Erasures, turn.ID)
	}
}

// textOf is empty for a body or a reply that is gone.
func textOf(note json.RawMessage) []string {
	var n Note
	if json.Unmarshal(note, &n) != nil || n.Text == "" {
		return nil
	}
	return []string{n.Text}
}
