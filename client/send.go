package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Message is a message to an actor, by name. [Encode] makes one from Go types.
type Message struct {
	Type, Key string // the actor
	Name      string
	// ID makes the message count once, however often and by whomever it is sent.
	// Prefer an id that comes with the event, such as an invoice number. If ID is
	// empty the Client draws one, which covers its own retries but not yours.
	// It must fit a header: up to 128 bytes, no space at either end, no control character.
	ID string
	// Body is JSON, which may be gzipped or have a byte-order mark. It must not be changed once the Client has it.
	Body     json.RawMessage
	Ordering Ordering
	// Producer is for keelhaul-connect, which fences a partition's earlier owners with it. Leave it nil.
	Producer *api.Producer
	// Retries is too: it names the id under which a dead letter's event was refused. Leave it empty.
	Retries string
}

// Ordering says how a message stands to the others for the same actor.
type Ordering uint8

const (
	// InOrder keeps the order whether or not the id was sent before. A busy actor
	// has up to a thousand messages under way, if its turns are quick.
	InOrder Ordering = iota

	// InOrderNew means the same as InOrder.
	InOrderNew

	// AnyOrder neither waits for other messages nor holds them up.
	AnyOrder
)

// Ack says that a message is applied and saved. Position is its turn's place in
// the actor's history, Token the fencing token of that turn, and Reply the
// handler's answer as JSON. Duplicate means that another call's copy took the turn,
// and not an earlier attempt of this one.
type Ack = api.Ack

// Send sends m and waits for the answer.
func (c *Client) Send(ctx context.Context, m Message) (Ack, error) {
	answer := make(chan result, 1)
	err := c.sends.submit(ctx, m, true, func(ack Ack, err error) { answer <- result{ack: ack, err: err} })
	if err != nil {
		return Ack{}, err
	}
	r := <-answer
	return r.ack, r.err
}

// Go sends m without waiting for the answer, and blocks only while
// [Config.MaxPendingBytes] is used up. The context covers the message's whole
// life, not just this call. Once messages that are stuck have nearly all the room,
// Go blocks until m is answered, or there is room to keep it.
//
// If Go returns an error, the message was not taken, though an earlier call with its
// id may have been: the error then matches [ErrUnknown]. Otherwise done is called
// exactly once, on some other goroutine. Answers may come in any order. Since
// done holds up other answers it must be quick, and must not call the Client. It
// may be nil.
func (c *Client) Go(ctx context.Context, m Message, done func(Ack, error)) error {
	if done == nil {
		done = func(Ack, error) {} // within a call, nil means that the caller has left
	}
	return c.sends.submit(ctx, m, false, done)
}

// submit puts m at the end of its line. A patient caller would rather wait than
// get ErrBacklog.
func (d *dispatcher) submit(ctx context.Context, m Message, patient bool, done func(Ack, error)) error {
	doubts := &d.backlog.doubts
	if m.ID == "" {
		m.ID, doubts = rand.Text(), nil
	}
	if err := m.check(); err != nil {
		return err
	}
	k := &call{Message: m, hash: m.messageID().hash(), done: done, patient: patient, doubts: doubts}
	to := ident.Actor{Type: m.Type, Key: m.Key}
	k.founded.actor, k.founded.slice, k.founded.hash = to, to.Slice(), hashOf(to)
	e := entry{k, ctx}
	if ctx.Err() == nil && d.leave(e) {
		return nil
	}

	began := time.Now()
	d.lock()
	defer d.mu.Unlock()
	k.repeat = d.backlog.repeats(k)
	k.shareDoubt()
	err := d.admit(ctx, to, k.founded.slice, patient)
	if k.noteRepeat(d.backlog, began); err != nil { // another may have been taken while this waited
		if l := d.backlog.ordered.of(&k.founded); l != nil && k.repeat {
			keep(k.ID, l.tail)
		}
		return k.failure(err)
	}
	d.wake(d.take(e))
	d.noteTaken(began)
	if !patient {
		d.backlog.room.hold(k)
	}
	return nil
}

// noteRepeat has a call that was made at that time share the doubts of others with its id.
func (k *call) noteRepeat(b *backlog, made time.Time) {
	k.shareDoubt()
	if k.repeat = k.repeat || b.repeats(k); k.repeat {
		k.doubtSince = earlier(k.doubtSince, made) // the other may be applied at any time from then on
	}
}

// take puts a call for which there is room at the end of its line.
func (d *dispatcher) take(e entry) *line {
	k, ctx := e.call, e.ctx
	if ctx.Done() != nil {
		k.unwatch = context.AfterFunc(ctx, func() { d.abandon(k, ctx.Err()) })
	}
	return d.backlog.add(k)
}

// admit waits until there is room for one more message to an actor.
func (d *dispatcher) admit(ctx context.Context, to ident.Actor, slice ident.Slice, patient bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	for !d.closed {
		if d.backlog.room.plenty() {
			return nil
		}
		l := d.backlog.ordered.find(to, hashOf(to))
		if l != nil && l.blocked {
			return nil // nothing but a new message can free the room that it holds
		}
		sh := d.routing.find(slice)
		stalled := l != nil && l.stalled || sh.failing()
		if d.backlog.room.has(stalled) || !stalled && d.backlog.room.hasOwn(&sh.sender.share) {
			return nil
		}
		if stalled && !patient {
			return ErrBacklog
		}
		if err := d.awaitRoom(ctx, l, sh, stalled); err != nil {
			return fmt.Errorf("waiting for earlier messages to be answered: %w", err)
		}
		if d.emptyInbox() {
			d.wake()
		}
	}
	return ErrClosed
}

func (d *dispatcher) awaitRoom(ctx context.Context, l *line, sh *shard, stalled bool) error {
	if !stalled {
		return d.backlog.room.awaitFree(ctx, &sh.sender.share)
	} else if l == nil || !l.stalled {
		d.pollLater(sh) // which tells when the shard is no longer failing
	}
	return d.backlog.room.awaitStalled(ctx, l)
}

// maxNameBytes is far more than any type or message name has.
const maxNameBytes = 256

// check rejects what would spoil a whole batch, or be altered on the way.
func (m *Message) check() error {
	var unfit *api.Error
	switch m.Body, unfit = api.Unwrap(m.Body); {
	case !ident.ValidKey(m.Key):
		return errBadKey()
	case !api.ValidID(m.ID):
		return api.Errorf(api.CodeInvalid, "an id must be %s", api.IDRule)
	case len(m.Type) > maxNameBytes || len(m.Name) > maxNameBytes || !utf8.ValidString(m.Type) || !utf8.ValidString(m.Name):
		return api.Errorf(api.CodeInvalid, "the names of the type and of the message must be short, and UTF-8")
	case unfit != nil:
		return unfit
	case !jsontext.Value(m.Body).IsValid(syntaxOnly):
		return api.Errorf(api.CodeInvalid, "the body must be JSON; a message without fields is {}")
	case api.TooDeep(m.Body):
		return api.Errorf(api.CodeInvalid, "the body nests more than %d levels deep", api.MaxBodyDepth)
	}
	return nil
}

func errBadKey() error {
	return api.Errorf(api.CodeInvalid, "a key must be 1 to %d bytes of UTF-8", ident.MaxKeyBytes)
}

// results are answers that wait for the lock to be released.
type results []result

type result struct {
	done func(Ack, error)
	ack  Ack
	err  error
}

// unlockAndDeliver releases d.mu, and gives the results to their callers.
func (d *dispatcher) unlockAndDeliver(rs results) {
	d.delivering++
	d.mu.Unlock()
	for _, r := range rs {
		r.done(r.ack, r.err)
	}
	d.mu.Lock()
	d.delivering--
	d.backlog.room.signal()
	d.mu.Unlock()
}
