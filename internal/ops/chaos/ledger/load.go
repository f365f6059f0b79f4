package ledger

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
)

const (
	books = 3
	keys  = 12
	// A burst's turns are pipelined, so that each reads what unsaved ones wrote.
	burst      = 6
	burstEvery = 500 * time.Millisecond
	// manyEntries is enough for a Close to delete a span and not single rows.
	manyEntries = 300
	maxRemindMs = 2000
)

// Load is a stream of messages to a few books, and a watcher of each.
type Load struct {
	client       *client.Client
	ctx          context.Context // of the watchers, and of sends not yet answered
	stop         context.CancelFunc
	watchers     sync.WaitGroup
	mu           sync.Mutex
	sent         []*sent
	watched      map[actor.Key[Book]][]client.Turn
	watchFailure error
}

// sent is one try of a message. Some are tried again long after their answer.
type sent struct {
	client.Message
	ack client.Ack
	err error
}

// settleWithin is the time that a load's work gets to finish, once all is healed.
const settleWithin = 30 * time.Second

// Exercise runs a load through a client of its own until ctx ends, and then judges it.
func Exercise(ctx context.Context, config client.Config, r *rand.Rand) error {
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	load := Begin(c)
	defer load.Close()
	load.Run(ctx, r)

	settling, cancel := context.WithTimeout(context.Background(), settleWithin)
	defer cancel()
	return load.Check(settling)
}

// Begin starts the watchers. The client must know [Books].
func Begin(c *client.Client) *Load {
	l := &Load{client: c, watched: map[actor.Key[Book]][]client.Turn{}}
	l.ctx, l.stop = context.WithCancel(context.Background())
	for i := range books {
		l.watchers.Go(func() { l.watch(book(i)) })
	}
	return l
}

func book(i int) actor.Key[Book] { return actor.Key[Book](fmt.Sprint("book-", i)) }

// Close stops the watchers.
func (l *Load) Close() {
	l.stop()
	l.watchers.Wait()
}

func (l *Load) watch(key actor.Key[Book]) {
	for turn, err := range client.Watch(l.ctx, l.client, key, 1) {
		l.mu.Lock()
		if err == nil {
			l.watched[key] = append(l.watched[key], turn)
		} else {
			l.watchFailure = errors.Join(l.watchFailure, err)
		}
		l.mu.Unlock()
	}
}

// Run sends until ctx ends.
func (l *Load) Run(ctx context.Context, r *rand.Rand) {
	for {
		select {
		case <-time.After(burstEvery):
		case <-ctx.Done():
			return
		}
		to := book(r.IntN(books))
		for range burst {
			s := &sent{Message: l.draw(r, to)}
			l.sent = append(l.sent, s)
			if err := l.client.Go(l.ctx, s.Message, func(ack client.Ack, err error) { s.ack, s.err = ack, err }); err != nil {
				s.err = err
			}
		}
	}
}

func (l *Load) draw(r *rand.Rand, to actor.Key[Book]) client.Message {
	m := client.Message{Type: "book", Key: string(to), Name: "post", ID: fmt.Sprint("m", len(l.sent))}
	m.Ordering = client.AnyOrder // in order, the client would send only two at a time
	post := Post{Key: Numbered(r.IntN(keys)), Amount: r.IntN(keys) - 1}
	var body any = &post
	switch n := r.IntN(20); {
	case n == 0:
		m.Name, body = "close", Close{}
	case n == 1:
		m.Name, body = "fill", Fill{First: keys / 2, Count: manyEntries}
	case n < 4 && len(l.sent) > 0:
		return l.sent[r.IntN(len(l.sent))].Message
	case n < 7:
		post.CopyTo = book(r.IntN(books))
	case n < 9:
		post.DueMs = time.Now().UnixMilli() + int64(1+r.IntN(maxRemindMs))
	case n < 13:
		post.Amount = 0
	}
	m.Body, _ = json.Marshal(body) // strings and numbers
	return m
}
