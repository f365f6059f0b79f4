package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// watchBeat is how often a node is asked to show that a quiet stream is alive.
const watchBeat = 3 * time.Second

// Watch yields an actor's turns as they are committed, from the given position
// on, or from its next turn if that is 0. Each comes once and in order, whatever
// nodes fail meanwhile. To see a state and all that follows it, [Client.Read] it
// and use [Client.WatchAfterRead].
//
// The next turn is as of when the iteration begins, give or take about a quarter of a second.
// Several nodes are asked at once. If none can say so precisely, the watch ends with an
// [Error] of status 503, since to begin later could skip turns. One from a position keeps trying.
//
// The sequence ends only with an error: that of ctx, say, or one with
// [CodeExpired] if the history no longer has the next turn, or a forced recovery has lost the last.
//
// A forced recovery or a restore gives positions out again. So once an actor's shard has had one, a watch from a position
// above 1 ends with [CodeExpired]. [Client.WatchAfterRead] and [Client.WatchAfter] say which history they mean, and go on.
func (c *Client) Watch(ctx context.Context, actorType, key string, from uint64) iter.Seq2[Turn, error] {
	return c.watchFrom(ctx, ident.Actor{Type: actorType, Key: key}, place{next: from})
}

// WatchAfterRead is [Client.Watch] from the first turn that a read of the same actor did not reflect.
// If its shard has been recovered by force or restored since that read, the watch ends with [CodeExpired].
func (c *Client) WatchAfterRead(ctx context.Context, actorType, key string, read State) iter.Seq2[Turn, error] {
	return c.watchFrom(ctx, ident.Actor{Type: actorType, Key: key}, place{next: uint64(read.Position) + 1, recoveries: read.Recoveries})
}

// WatchAfter is [Client.Watch] from the turn after the one that had this position and token, in a [Turn] or an [Ack].
// A program that saves its place should save both. If that turn has been lost, the watch ends with [CodeExpired].
func (c *Client) WatchAfter(ctx context.Context, actorType, key string, position, token uint64) iter.Seq2[Turn, error] {
	return c.watchFrom(ctx, ident.Actor{Type: actorType, Key: key}, place{next: position + 1, token: strconv.FormatUint(token, 10)})
}

func (c *Client) watchFrom(ctx context.Context, of ident.Actor, from place) iter.Seq2[Turn, error] {
	return func(yield func(Turn, error) bool) {
		if !ident.ValidKey(of.Key) {
			yield(Turn{}, errBadKey())
			return
		}
		w := &watch{Client: c, path: watchPath(of), place: from, yield: yield}
		var err error
		if from.next == 0 {
			w.place, err = c.nextTurn(ctx, of)
		}
		if err == nil {
			err = c.persist(ctx, of.Slice(), "watching "+of.String(), w.follow)
		}
		if err != nil {
			yield(Turn{}, err)
		}
	}
}

func watchPath(of ident.Actor) string { return api.ActorPath(of) + "/watch" }

// place is where a watch stands, and in which history.
type place struct {
	next       uint64 // if zero, the watch only asks where "now" is, and stops
	token      string // of the turn before next, if that is known
	recoveries uint32 // as of which next is meant, which counts if there is no token, or its turn has expired
}

// watch is one call of [Client.Watch], over all its connections.
type watch struct {
	*Client
	place
	path    string
	yield   func(Turn, error) bool
	stopped bool           // by the caller
	late    bool           // it asks where the actor was
	age     *time.Duration // of the turn before next, if the answer to such a question has said
}

// follow reads one connection to its end, which is an error unless the caller has
// stopped.
func (w *watch) follow(ctx context.Context, n *node, _ bool) (retryAfter time.Duration, err error) {
	base := n.url
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := watchBeat + w.requester.attemptTimeout
	watchdog := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer watchdog.Stop()

	req, err := http.NewRequestWithContext(ctx, http.MethodGet, base+w.path, nil)
	if err != nil {
		return 0, err
	}
	req.Header.Set(api.HeaderTimeout, strconv.FormatInt(watchBeat.Milliseconds(), 10))
	w.requester.credentials.Load().Authorize(req)
	if w.next > 0 {
		req.Header.Set(api.HeaderLastEvent, strconv.FormatUint(w.next-1, 10))
		req.Header.Set(api.HeaderRecoveries, fmt.Sprint(w.recoveries))
	}
	if w.token != "" {
		req.Header.Set(api.HeaderLastToken, w.token)
	}
	resp, err := w.requester.roundTrip(n, req, func(*link) {})
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		answer, _ := io.ReadAll(io.LimitReader(resp.Body, api.MaxBodyBytes)) // half of one does not decode
		return adviceOf(resp.Header).retryAfter, w.requester.failureOf(n, resp, answer)
	}

	if w.late && resp.Header.Get(api.HeaderLookedBack) == "" {
		return 0, fmt.Errorf("%s is of an earlier release, and cannot say where the actor was", base)
	}
	if ms, err := strconv.ParseUint(resp.Header.Get(api.HeaderAge), 10, 32); err == nil {
		w.age = new(time.Duration(ms) * time.Millisecond)
	}
	w.token = cmp.Or(w.token, resp.Header.Get(api.HeaderLastToken))
	w.holdsAsOf(resp.Header.Get(api.HeaderRecoveries))
	err = w.events(watchedReader{resp.Body, watchdog, patience}, watchdog)
	if _, told := err.(*api.Error); err != nil && !told {
		err = fmt.Errorf("the stream from %s broke off: %w", base, err)
	}
	return 0, err
}

// holdsAsOf takes the count of recoveries as of which a node has found that the position holds, if it gives one.
func (w *watch) holdsAsOf(recoveries string) {
	if count, err := strconv.ParseUint(recoveries, 10, 32); err == nil {
		w.recoveries = uint32(count)
	}
}

// events reads server-sent events. One counts only once its blank line has come.
func (w *watch) events(stream io.Reader, watchdog *time.Timer) error {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, limits.Shown)
	var id, event, recoveries string
	var data []byte
	for lines.Scan() {
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(": "))
		switch string(field) {
		case "id":
			id = string(value)
		case "event":
			event = string(value)
		case "recoveries":
			recoveries = string(value)
		case "data":
			data = append(data, value...)
		}
		if len(lines.Bytes()) > 0 {
			continue
		}
		watchdog.Stop() // the caller may take its time; the next read sets it again
		if err := w.dispatch(id, event, data); err != nil || w.stopped {
			return err
		}
		w.holdsAsOf(recoveries)
		id, event, recoveries, data = "", "", "", nil
	}
	if err := lines.Err(); err != nil {
		return err
	}
	return io.ErrUnexpectedEOF
}

func (w *watch) dispatch(id, event string, data []byte) error {
	switch {
	case event == api.EventProblem:
		problem := new(api.Error)
		if err := json.Unmarshal(data, problem); err != nil {
			return err
		}
		return problem
	case event == api.EventTurn:
		var turn Turn
		if err := json.Unmarshal(data, &turn); err != nil {
			return err
		}
		if uint64(turn.Position) != w.next || w.next == 0 {
			return fmt.Errorf("it sent turn %d in place of %d", turn.Position, w.next)
		}
		w.next, w.token = w.next+1, strconv.FormatUint(uint64(turn.Token), 10)
		w.stopped = !w.yield(turn, nil)
	case id != "" && w.next == 0:
		last, err := strconv.ParseUint(id, 10, 63)
		if err != nil {
			return err
		}
		w.next, w.stopped = last+1, true
	}
	return nil
}
