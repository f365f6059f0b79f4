package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// batch serves POST /v1/batch.
func (g *Gateway) batch(x *exchange) error {
	body, err := g.admitBatch(x)
	if err != nil {
		return err
	}
	parse, respond := parseBatch, x.respondWithResults
	switch x.r.Header.Get("Content-Type") {
	case api.FrameType:
		parse, respond = parseFrame(api.DecodeSends), x.respondWithFrame
	case api.ChainsType:
		parse, respond, x.chained = parseFrame(api.DecodeChains), x.respondWithFrame, true
	}
	sends, results, err := parse(body)
	if err != nil {
		return err
	}
	held := requestCost
	for i, s := range sends {
		if results[i].Err != nil {
			continue
		}
		if g.webhooks.has(s) {
			err = g.checkWebhook(x, s)
		} else if err = g.checkEnvelope(x, s); err == nil {
			s.Body, err = normalize(s.Body)
		}
		if err != nil {
			results[i].Err = cmp.Or(s.Rejection, err)
		} else {
			held += len(s.Body)
		}
	}
	order := g.chainsOf(sends, x.numbered()) // only now, since an id or a key may have come from a body
	for i := range sends {
		if results[i].Err != nil {
			sends[i] = nil
		}
	}
	x.memory.setBulk(held) // the request's own bytes, which may be mostly padding, are garbage now
	if err := x.memory.growBulk(len(results)*sendCost + order.size()); err != nil {
		g.metrics.countBatch(err.Code, len(sends))
		return err
	}
	g.dispatch(x, sends, order, results)
	g.metrics.countSends(results...)
	x.nameHosts(results)
	g.announce(x, false)
	respond(results)
	return nil
}

// admitBatch reads a batch, and waits until there is time for it. If it is turned away, its sends are to be counted.
func (g *Gateway) admitBatch(x *exchange) (body []byte, err *api.Error) {
	if err = x.memory.growBulk(requestCost); err == nil {
		body, err = x.readBody(api.MaxBatchBytes)
	}
	packed := err != nil && strings.Contains(strings.ToLower(x.r.Header.Get("Content-Encoding")), "gzip")
	if err == nil {
		x.caller.Batch = true
		err = g.admit(x, len(body))
	}
	if err != nil && (err.Code == api.CodeOverloaded || err.Code.Uncertain()) {
		kind := x.r.Header.Get("Content-Type")
		x.turnedAway = &unparsedBatch{outcome: err.Code, packed: packed, frame: kind == api.FrameType || kind == api.ChainsType}
		_, _ = x.turnedAway.Write(body) // cannot fail
	}
	return body, err
}

var typeFrame = []string{api.FrameType}

// parseFrame is [parseBatch] for a binary frame, none of whose entries can have the wrong shape.
func parseFrame(decode func([]byte) ([]*api.Send, *api.Error)) func([]byte) ([]*api.Send, []api.Result, *api.Error) {
	return func(frame []byte) ([]*api.Send, []api.Result, *api.Error) {
		sends, err := decode(frame)
		return sends, make([]api.Result, len(sends)), err
	}
}

// numbered reports whether the sends' requests go by their places, so that a later batch can name them: see [api.Sent].
// Only the attempt's stamp tells those from another batch's.
func (x *exchange) numbered() bool { return x.chained && x.r.Header.Get(api.HeaderAttempt) != "" }

func (x *exchange) respondWithFrame(results []api.Result) {
	if x.status != 0 {
		x.finishEarly(results)
		return
	}
	x.write(http.StatusOK, typeFrame, frameOf(nil, results)...)
}

// frameOf returns a body that has a frame of results after the given bytes.
func frameOf(before []byte, results []api.Result) [][]byte {
	p := parts{last: api.BeginFrame(slices.Grow(before, (len(results)+1)*ackBytes/2), len(results))}
	for i := range results {
		var last []byte
		p.last, last = results[i].AppendFrame(p.last)
		p.addJSON(last)
	}
	return append(p.done, p.last)
}

// parseBatch returns a send for each entry. One with an error in its result is only what
// could be read of it, or nil: its id and order still bind the sends that come after it.
// It fails as a whole only if the entries cannot be told apart, or are too many.
//
// It reads token by token rather than into an [api.Batch]. That way one entry of
// the wrong shape fails alone, and five million tiny entries are never built.
func parseBatch(data []byte) ([]*api.Send, []api.Result, *api.Error) {
	// Text is checked entry by entry, so the decoder lets it through.
	p := batchParser{dec: jsontext.NewDecoder(bytes.NewBuffer(api.TrimBOM(data)), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))}
	if err := p.document(); err != nil {
		if e, ok := errors.AsType[*api.Error](err); ok {
			return nil, nil, e
		}
		return nil, nil, notJSON("the batch", err)
	}
	return p.sends, p.results, nil
}

var (
	errBatchShape = invalid(`a batch is one object with one list: {"sends": [{"type", "key", "message", "id", "body"}, ...]}`)
	errNotObject  = invalid("a send must be a JSON object")
	errNotText    = invalid("a send's type, key, message, id and after must be strings of UTF-8")
)

type batchParser struct {
	dec      *jsontext.Decoder
	sends    []*api.Send
	results  []api.Result
	text     []byte // scratch space for unquoting
	producer string // of the entry that is being read
}

func (p *batchParser) document() error {
	found := false
	err := p.object(func(name []byte) error {
		if string(name) != "sends" {
			return invalid(`a batch has no field %.64q: it is {"sends": [...]}, and nothing else`, name)
		}
		if found {
			return errBatchShape
		}
		found = true
		return p.list()
	})
	if err != nil {
		return err
	}
	if _, err := p.dec.ReadToken(); err != io.EOF || !found {
		return errBatchShape
	}
	return nil
}

func (p *batchParser) list() error {
	if err := p.expect('['); err != nil {
		return err
	}
	for p.dec.PeekKind() != ']' {
		if len(p.sends) == api.MaxBatchSends {
			return api.ErrBatchTooLong
		}
		s, flaw, err := p.entry()
		if err != nil {
			return err
		}
		if flaw != nil && s != nil && s.After == "" {
			s = nil // it binds nothing, and must not hide a sound copy that does
		}
		p.sends, p.results = append(p.sends, s), append(p.results, api.Result{Err: flaw})
	}
	return p.expect(']')
}

// entry reads one send. A flaw fails that send, and an error the whole batch.
func (p *batchParser) entry() (s *api.Send, flaw *api.Error, err error) {
	if p.dec.PeekKind() != '{' {
		return nil, errNotObject, p.dec.SkipValue()
	}
	s, p.producer = new(api.Send), ""
	seen := make([]*string, 0, 8) // nil stands for the body
	err = p.object(func(name []byte) error {
		field, isBody := p.textField(s, name), string(name) == "body"
		switch {
		case flaw != nil:
		case field == nil && !isBody: // a misspelt "after" would cost the send its order
			flaw = invalid("a send has no field %.64q: it has type, key, message, id, after, traceparent and body", name)
		case slices.Contains(seen, field):
			flaw = invalid("a send has the field %q twice", name)
		default:
			seen = append(seen, field)
		}
		value, err := p.dec.ReadValue()
		switch {
		case err != nil:
			return err
		case isBody:
			// A copy, or one message in a mailbox would keep its whole batch in memory.
			s.Body = bytes.Clone(value)
		case field == &s.After && value.Kind() == '[':
			flaw = cmp.Or(flaw, setAfterList(s, value))
		case field != nil && value.Kind() != 'n':
			if p.text, err = jsontext.AppendUnquote(p.text[:0], value); err != nil {
				flaw = errNotText
			}
			*field = string(p.text)
		}
		return nil
	})
	if flaw == nil {
		s.Producer, flaw = api.ParseProducer(p.producer)
	}
	return s, flaw, err
}

// setAfterList reads a list of ids, and no more of it than shows that it is too long.
func setAfterList(s *api.Send, list jsontext.Value) *api.Error {
	dec := jsontext.NewDecoder(bytes.NewBuffer(list))
	_, _ = dec.ReadToken() // the bracket
	var ids []string
	for len(ids) <= api.MaxAfter && dec.PeekKind() != ']' {
		id, err := dec.ReadToken()
		if err != nil || id.Kind() != '"' {
			return errAfterID
		}
		ids = append(ids, id.String())
	}
	return setAfter(s, ids)
}

func (p *batchParser) textField(s *api.Send, name []byte) *string {
	switch string(name) {
	case "type":
		return &s.Type
	case "key":
		return &s.Key
	case "message":
		return &s.Message
	case "id":
		return &s.ID
	case "after":
		return &s.After
	case "traceparent":
		return &s.Trace
	case "producer":
		return &p.producer
	case "retries":
		return &s.Retries
	}
	return nil
}

// object calls member with each name, for it to read the value that follows.
func (p *batchParser) object(member func(name []byte) error) error {
	if err := p.expect('{'); err != nil {
		return err
	}
	for p.dec.PeekKind() != '}' {
		quoted, err := p.dec.ReadValue()
		if err != nil {
			return err
		}
		p.text, _ = jsontext.AppendUnquote(p.text[:0], quoted) // a name that is not UTF-8 is not one of ours
		if err := member(p.text); err != nil {
			return err
		}
	}
	return p.expect('}')
}

func (p *batchParser) expect(kind jsontext.Kind) error {
	token, err := p.dec.ReadToken()
	if err == io.EOF || err == nil && token.Kind() != kind {
		return errBatchShape
	}
	return err
}

// respondWithResults writes an [api.BatchResults].
func (x *exchange) respondWithResults(results []api.Result) {
	p := parts{last: append(make([]byte, 0, (len(results)+1)*ackBytes), `{"results":[`...)}
	for i, r := range results {
		if i > 0 {
			p.last = append(p.last, ',')
		}
		if r.Err != nil {
			failure, _ := api.Encode(r.Err) // strings and numbers always encode
			p.last = append(p.last, bytes.TrimSpace(failure)...)
			continue
		}
		p.last = append(p.last, `{"status":200,`...)
		p.addAck(r.Ack)
		p.last = append(p.last, '}')
	}
	x.respondInParts(p, "]}\n")
}
