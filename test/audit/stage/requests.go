package stage

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// newWeb makes a client that trusts ca.crt as it is at each handshake, so that it follows a rotation.
func newWeb(caFile string) *http.Client {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		authorities, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		config.RootCAs.AppendCertsFromPEM(authorities)
		return (&tls.Dialer{NetDialer: &net.Dialer{Timeout: 10 * time.Second}, Config: config}).DialContext(ctx, network, address)
	}
	return &http.Client{
		Transport:     &http.Transport{DialTLSContext: dial, MaxIdleConnsPerHost: 256, IdleConnTimeout: 20 * time.Second},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// route is an actor's path, with every byte of the key encoded that is not a letter or a digit.
func route(actor string) string {
	actorType, key, _ := strings.Cut(actor, "/")
	path := "/v1/actors/" + actorType + "/"
	for _, c := range []byte(key) {
		if c >= '0' && c <= '9' || c >= 'a' && c <= 'z' || c >= 'A' && c <= 'Z' {
			path += string(c)
		} else {
			path += fmt.Sprintf("%%%02X", c)
		}
	}
	return path
}

func keyOf(actor string) string {
	_, key, _ := strings.Cut(actor, "/")
	return key
}

func (s *stage) newRequest(ctx context.Context, n *node, method, path, body string, timeoutMs int64, headers ...string) *http.Request {
	var reader io.Reader
	if body != "" {
		reader = struct{ io.Reader }{strings.NewReader(body)} // one that net/http cannot rewind, so that it never retries by itself
	}
	request, err := http.NewRequestWithContext(ctx, method, n.url()+path, reader)
	must(err)
	request.ContentLength = int64(len(body))
	request.Header.Set("Keelhaul-Timeout-Ms", strconv.FormatInt(timeoutMs, 10))
	request.Header.Set("Authorization", "Bearer "+s.admin)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	return request
}

// do makes one request, as an admin unless the headers say otherwise. It waits
// 2.5 s longer than the node may take. With no answer, the body is the error.
func (s *stage) do(n *node, method, path, body string, timeoutMs int64, headers ...string) (status int, answer []byte) {
	return s.doFor(new(record.Event), n, method, path, body, timeoutMs, headers...)
}

// doFor is do, and notes the node and the times in an event.
func (s *stage) doFor(e *record.Event, n *node, method, path, body string, timeoutMs int64, headers ...string) (status int, answer []byte) {
	e.Node, e.TimeoutMs, e.Start = n.name, timeoutMs, record.Now()
	defer func() { e.End = record.Now() }()
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(timeoutMs+2500)*time.Millisecond)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { e.Connected = record.Now() }})
	response, err := s.web.Do(s.newRequest(ctx, n, method, path, body, timeoutMs, headers...))
	if err == nil {
		defer response.Body.Close()
		answer, err = io.ReadAll(response.Body)
	}
	if err != nil {
		return record.NoAnswer, []byte(err.Error())
	}
	e.RetryAfter = response.Header.Get("Retry-After")
	const problem = "application/problem+json"
	if kind := response.Header.Get("Content-Type"); response.StatusCode >= 400 && strings.HasPrefix(path, "/v1/") && !strings.HasPrefix(kind, problem) {
		s.expect("contract", "the type of an error", problem, kind, path)
	}
	if response.StatusCode == http.StatusTooManyRequests {
		s.expect("contract", "429 has Retry-After", true, response.Header.Get("Retry-After") != "")
	}
	return response.StatusCode, answer
}

// decode reads an answer, if there was one.
func (s *stage) decode(status int, body []byte, into any) {
	if status == record.NoAnswer {
		return
	}
	if err := json.Unmarshal(body, into); err != nil {
		s.expect("contract", "an answer decodes", nil, err, string(body))
	}
}

func (s *stage) answer(status int, body []byte) (a record.Answer) {
	s.decode(status, body, &a)
	if a.Status = status; status == record.NoAnswer {
		a.Detail = string(body)
	}
	return a
}

// get asks any node for a document that is no evidence, and reports whether it came.
func (s *stage) get(path string, into any) bool {
	status, body := s.do(s.goodNode(), "GET", path, "", 2000)
	if status == http.StatusOK {
		s.decode(status, body, into)
	}
	return status == http.StatusOK
}

// message is what a client has to send.
type message struct {
	actor, name, id, after, body string
	// canonical, if set, is the body as it is recorded. To respell many large bodies would keep the
	// audit too busy to time its answers.
	canonical record.JSON
}

// attempt is the event of sending it, as it begins.
func (m message) attempt(timeoutMs int64) record.Event {
	return record.Event{Kind: record.Send, Start: record.Now(), Actor: m.actor, ID: m.id, After: m.after, Message: m.name, TimeoutMs: timeoutMs}
}

// sent completes an attempt and records it.
func (s *stage) sent(m message, e record.Event, a record.Answer) record.Event {
	e.End = cmp.Or(e.End, record.Now())
	if e.Answer, e.Body = a, m.canonical; e.Body == "" {
		e.Body = record.Canonical([]byte(m.body))
	}
	s.record.Add(e)
	return e
}

// caller is whom a node takes a request to be from.
type caller struct{ name, authorization string }

func (s *stage) asAdmin() caller { return caller{authorization: "Bearer " + s.admin} }

func (s *stage) send(n *node, m message, timeoutMs int64) record.Event {
	return s.sendAs(s.asAdmin(), n, m, timeoutMs)
}

func (s *stage) sendAs(c caller, n *node, m message, timeoutMs int64) record.Event {
	headers := []string{"Authorization", c.authorization, "Idempotency-Key", m.id}
	if m.after != "" {
		headers = append(headers, "Keelhaul-After", m.after)
	}
	e := m.attempt(timeoutMs)
	e.Caller = c.name
	a := s.answer(s.doFor(&e, n, "POST", route(m.actor)+"/"+m.name, m.body, timeoutMs, headers...))
	return s.sent(m, e, a)
}

func batchOf(messages ...message) string {
	var sends []object
	for _, m := range messages {
		actorType, key, _ := strings.Cut(m.actor, "/")
		send := object{"type": actorType, "key": key, "message": m.name, "id": m.id}
		if m.body != "" {
			send["body"] = json.RawMessage(m.body)
		}
		if m.after != "" {
			send["after"] = m.after
		}
		sends = append(sends, send)
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // which would change a body's size
	must(encoder.Encode(object{"sends": sends}))
	return text.String()
}

func (s *stage) batch(n *node, messages []message, timeoutMs int64) []record.Event {
	return s.batchAs(s.asAdmin(), n, messages, timeoutMs)
}

func (s *stage) batchAs(c caller, n *node, messages []message, timeoutMs int64) (events []record.Event) {
	var times record.Event
	status, body := s.doFor(&times, n, "POST", "/v1/batch", batchOf(messages...), timeoutMs, "Authorization", c.authorization)
	var all struct {
		record.Answer
		Results []record.Answer
	}
	s.decode(status, body, &all)
	if all.Status = status; all.OK() && len(all.Results) != len(messages) {
		s.expect("contract", "the results of a batch", len(messages), len(all.Results))
		all.Status = record.NoAnswer
	}
	for i, m := range messages {
		e, a := m.attempt(timeoutMs), all.Answer
		e.Caller, e.RetryAfter = c.name, times.RetryAfter
		if e.Node, e.Start, e.Connected, e.End = n.name, times.Start, times.Connected, times.End; all.OK() {
			a = all.Results[i]
		}
		events = append(events, s.sent(m, e, a))
	}
	return events
}

// look reads something of an actor, and leaves it to the caller to record that.
func (s *stage) look(kind record.Kind, n *node, actor, suffix string, timeoutMs int64) record.Event {
	e := record.Event{Kind: kind, Actor: actor}
	status, body := s.doFor(&e, n, "GET", route(actor)+suffix, "", timeoutMs)
	e.Answer = s.answer(status, body)
	return e
}

func (s *stage) read(n *node, actor string, timeoutMs int64) record.Event {
	e := s.look(record.Read, n, actor, "", timeoutMs)
	s.record.Add(e)
	return e
}

func (s *stage) page(n *node, actor string, from, timeoutMs int64) record.Event {
	e := s.look(record.Page, n, actor, fmt.Sprintf("/history?from=%d&limit=1000", from), timeoutMs)
	if e.Position = from; e.OK() && e.Turns == nil {
		s.expect("contract", "the turns of an empty page", "[]", "null")
	}
	return e
}

func (s *stage) shelf(n *node, actor, after string, limit int) record.Event {
	e := s.look(record.Shelf, n, actor, fmt.Sprintf("/collections/slots?after=%s&limit=%d", url.QueryEscape(after), limit), 1500)
	e.After, e.Limit = after, limit
	return e
}

func (s *stage) status(n *node) record.Event {
	e := record.Event{Kind: record.Status, Start: record.Now(), Node: n.name}
	var body []byte
	if e.Status, body = s.do(n, "GET", "/readyz", "", 500); e.Status == http.StatusServiceUnavailable {
		e.Detail = fmt.Sprintf("%.300s", body)
	}
	if status, body := s.do(n, "GET", "/v1/cluster", "", 500); status == http.StatusOK {
		s.decode(status, body, &e.View)
	}
	e.End = record.Now()
	return e
}

type place struct {
	Shard    int
	Host     string
	Replicas []string
}

func (s *stage) placeOf(actor string) (p place) {
	s.get(route(actor)+"/placement", &p)
	return p
}

// walk follows a paged listing to its end, asking any node for each page until one
// answers. It reports false if the run is over first.
func walk[Page any](s *stage, path string, take func(Page) (next string)) bool {
	for after := ""; !s.hopeless.Load(); sleep(0.05) {
		var page Page
		status, body := s.do(s.anyNode(), "GET", path+"after="+url.QueryEscape(after), "", 1000)
		if status != http.StatusOK {
			continue
		}
		s.decode(status, body, &page)
		if after = take(page); after == "" {
			return true
		}
	}
	return false
}
