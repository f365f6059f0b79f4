package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// headStart is how long one --url node may stay silent before a read is put to the next as well.
const headStart = time.Second

// askAgainAfter is the pause between the rounds of [connection.get].
const askAgainAfter = 500 * time.Millisecond

// call makes a request of the first --url node that answers. It sends in as
// JSON unless that is nil, and decodes the answer into out unless that is nil.
// A refusal is an *api.Error. Each node has --timeout to answer, unless ctx has
// a deadline of its own.
func (c *connection) call(ctx context.Context, method, path string, in, out any) error {
	if method == http.MethodGet {
		return c.read(ctx, path, out, headStart)
	}
	var body []byte
	var err error
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	var doubt error // of an attempt that may have been carried out
	for _, base := range c.tries(ctx) {
		if err = c.callNode(ctx, method, base, path, body, out); !errors.Is(err, errUnreachable) {
			break
		} else if dial, ok := errors.AsType[*net.OpError](err); !ok || dial.Op != "dial" {
			doubt = err
		}
	}
	if doubt != nil && err != nil && !errors.Is(err, errUnreachable) {
		return fmt.Errorf("%w\nIt may have been done all the same. The next node said: %v", doubt, err)
	}
	return err
}

// get reads a document that the shards must give, and asks again for up to --timeout while nodes say that they cannot.
// If none has answered this command at all it fails at once, since the address is most likely wrong.
func (c *connection) get(ctx context.Context, path string, out any) error {
	return c.insist(ctx, func(giveUp time.Time) error { return c.readBy(ctx, giveUp, path, out, headStart) })
}

// awaitNode waits for up to --timeout until a node answers, and leaves the rest of that time to the command.
// It says at once that none does, since the address may be wrong.
func (c *connection) awaitNode(ctx context.Context, log io.Writer) error {
	giveUp := time.Now().Add(c.timeout)
	for first := true; ; first = false {
		err := c.readBy(ctx, giveUp, "/healthz", nil, 0)
		if !errors.Is(err, errUnreachable) {
			c.timeout = max(time.Until(giveUp), min(c.timeout, time.Second))
			return err
		}
		if time.Until(giveUp) <= askAgainAfter {
			return err
		}
		if first {
			fmt.Fprintf(log, "No node answers at %s yet; trying for up to %v.\n", strings.Join(c.urls, ", "), c.timeout)
		}
		if !wake.After(ctx, askAgainAfter) {
			return err
		}
	}
}

// insist is the patience of [connection.get], for any request that may be made twice.
func (c *connection) insist(ctx context.Context, try func(giveUp time.Time) error) error {
	var said error
	for giveUp := time.Now().Add(c.timeout); ; {
		err := try(giveUp)
		if _, fromNode := err.(*api.Error); err == nil || !transient(err) || !fromNode && said == nil && !c.heard.any() {
			return err
		} else if fromNode || said == nil {
			said = err
		}
		if !wake.After(ctx, min(askAgainAfter, time.Until(giveUp))) || !time.Now().Before(giveUp) {
			return said
		}
	}
}

// read gets a document from the first --url node that has it. It turns to the next when one fails in a way
// that another might not, or has been silent for its head start. The silent one may still be the first.
func (c *connection) read(ctx context.Context, path string, out any, headStart time.Duration) error {
	return c.readBy(ctx, time.Time{}, path, out, headStart)
}

// readBy is [connection.read] with a time by which an answer must have begun.
func (c *connection) readBy(ctx context.Context, giveUp time.Time, path string, out any, headStart time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arriving := make(chan struct{}, 1)
	type answer struct {
		document reflect.Value // its own, since attempts overlap
		err      error
		from     int // in urls
	}
	urls := c.race.order(c.tries(ctx))
	answers := make(chan answer, len(urls))
	ask := func(i int, beginBy time.Time) {
		a := answer{from: i}
		var into any
		if out != nil {
			a.document = reflect.New(reflect.TypeOf(out).Elem())
			into = a.document.Interface()
		}
		a.err = c.callWatched(ctx, arrival{beginBy, arriving}, http.MethodGet, urls[i], path, nil, into)
		answers <- a
	}

	var failure error
	var askedAt time.Time
	var next <-chan time.Time
	asked := 0
	askNext := func() {
		if asked < len(urls) {
			go ask(asked, giveUp)
			asked, askedAt, next = asked+1, time.Now(), time.After(headStart)
		}
	}
	rival, winner := 0, "" // if this read races, the first of the urls that it has asked for a second copy
	defer func() {
		if rival > 0 {
			c.race.end(winner, c.timeout)
		}
	}()
	askNext()
	for answered := 0; answered < len(urls); {
		select {
		case <-arriving:
			if !giveUp.IsZero() {
				giveUp = time.Now().Add(c.timeout) // a node that is asked late needs time too
			}
			switch _, hurried := ctx.Deadline(); {
			case hurried || asked == len(urls):
			case rival == 0 && time.Since(askedAt) >= headStart && c.race.begin():
				rival = asked
				askNext()
			case rival > 0 && time.Since(askedAt) >= c.timeout: // the rival may have a narrow link as well
				askNext()
			default:
				next = time.After(headStart)
			}
		case <-next:
			askNext()
		case a := <-answers:
			answered++
			if a.err == nil && a.from >= rival {
				winner = urls[a.from]
			}
			if a.err == nil && out != nil {
				reflect.ValueOf(out).Elem().Set(a.document.Elem())
			}
			if _, fromNode := a.err.(*api.Error); a.err == nil || fromNode && !transient(a.err) {
				return a.err
			} else if fromNode || failure == nil { // what a node says is worth more than silence
				failure = a.err
			}
			askNext()
		}
	}
	return failure
}

func (c *connection) callNode(ctx context.Context, method, base, path string, body []byte, out any) error {
	return c.callWatched(ctx, arrival{}, method, base, path, body, out)
}

func (c *connection) callWatched(ctx context.Context, watch arrival, method, base, path string, body []byte, out any) error {
	ctx, arrived, stop := watch.limit(ctx, c.timeout)
	defer stop()
	req, err := http.NewRequestWithContext(ctx, method, base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	api.AskFresh(req)
	resp, err := c.http.Do(req)
	if err != nil {
		return noAnswer(base, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		resp.Body = watchedBody{resp.Body, arrived}
	}
	err = readAnswer(base, req, resp, out)
	if errors.Is(err, errUnreachable) {
		c.http.CloseIdleConnections() // the true answer may still be on its way
	} else if err == nil {
		return c.hear(ctx, base, resp.Header, out)
	}
	return err
}

// plainText is an answer that is not JSON. Whoever asks for it must check it.
type plainText string

// readAnswer takes whatever is not surely a node's answer to this request for no answer.
func readAnswer(base string, req *http.Request, resp *http.Response, out any) error {
	if api.Crossed(req, resp) {
		return fmt.Errorf("%w from %s: it gave the answer to another request, as a cache or a faulty proxy does", errUnreachable, base)
	}
	answer, err := io.ReadAll(io.LimitReader(resp.Body, limits.Response))
	if err != nil {
		return noAnswer(base, err)
	}
	if resp.StatusCode != http.StatusOK {
		if problem := api.DecodeError(answer); problem != nil && problem.Genuine(resp.StatusCode) {
			return problem
		}
		err := fmt.Errorf("%s answered %q, and not as Keelhaul would; --url takes a node's --http address, with https:// if it has keys", base, resp.Status)
		if req.Method == http.MethodGet && resp.StatusCode/100 == 4 {
			return err // nothing is in doubt, and it is most likely the wrong address
		}
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	if out == nil {
		return nil
	} else if text, ok := out.(*plainText); ok {
		*text = plainText(answer)
		return nil
	}
	err = api.DecodeAnswer(answer, out)
	if turn, ok := out.(*api.Unparked); ok && err == nil && turn.Position == 0 && resp.Header.Get(api.HeaderCluster) == "" {
		err = errors.New("it names no cluster") // this document may be empty, so its form proves nothing
	}
	if err != nil {
		return fmt.Errorf("%w: %s answered 200, and not as Keelhaul would: %w", errUnreachable, base, err)
	}
	return nil
}
