package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// syntaxOnly leaves what is inside a body or a reply to those who read it.
var syntaxOnly = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// post makes one attempt at each call, in one request, and also returns what the
// answer's headers say. Early gets some acknowledgements sooner, which the outcomes have too. It needs no lock: what it reads of a call does not change while
// that is in flight.
func (q *requester) post(ctx context.Context, n *node, number uint64, calls []*call, wanted *need, early func([]api.EarlyAck)) ([]outcome, advice) {
	ctx = context.WithValue(ctx, needKey{}, wanted)
	cutOffs, attempt := 0, api.Attempt{Sender: q.name, Number: number}
	for _, k := range calls {
		cutOffs, attempt.Settle = max(cutOffs, k.cutOffs), attempt.Settle || k.settles
	}
	if slices.ContainsFunc(calls, func(k *call) bool { return errors.Is(k.lastErr, errStale) }) {
		ctx = context.WithValue(ctx, ownConnectionKey{}, true)
	}
	header := http.Header{"Content-Type": {"application/json"}, api.HeaderAttempt: {attempt.String()}}
	if ages := doubtAges(calls); ages != "" {
		header.Set(api.HeaderDoubt, ages)
	}
	path, body, decode, framed := "/v1/batch", []byte(nil), decodeResults, false
	var err error
	if k := calls[0]; k.goesBare() {
		if header.Set(api.HeaderID, k.ID); k.Producer != nil {
			header.Set(api.HeaderProducer, k.Producer.String())
		}
		if k.Retries != "" {
			header.Set(api.HeaderRetries, k.Retries)
		}
		path, body, decode = api.ActorPath(ident.Actor{Type: k.Type, Key: k.Key})+"/"+url.PathEscape(k.Name), k.Body, decodeAck
	} else if slices.ContainsFunc(calls, (*call).namesMore) && (n.onlyJSON.Load() || !q.chained.Load()) {
		err = errNoFrames
	} else if q.chained.Load() && !n.onlyJSON.Load() {
		header.Set("Content-Type", api.ChainsType)
		body, decode, framed = encodeFrame(calls, (*api.Send).AppendChained), decodeFrame, true
	} else if q.frames.Load() && !n.onlyJSON.Load() && fitFrame(calls) {
		header.Set("Content-Type", api.FrameType)
		body, decode, framed = encodeFrame(calls, (*api.Send).AppendFrame), decodeFrame, true
	} else {
		body = encodeBatch(calls)
	}
	upload := uploadTime(len(body), cutOffs)
	outcomes := make([]outcome, len(calls))
	wanted.early = func(parts *bufio.Reader) (http.Header, error) {
		return api.ReadEarly(parts, len(calls), func(acks []api.EarlyAck) {
			for _, a := range acks {
				outcomes[a.Place] = outcome{ack: a.Ack, early: true}
			}
			early(acks)
		})
	}
	var advice advice
	if err == nil {
		err = q.hail(n, upload, cutOffs)
	}
	if err == nil {
		advice, err = q.exchange(ctx, n, http.MethodPost, path, body, upload, header, func(answer []byte) error {
			return decode(answer, outcomes)
		})
	}
	if framed && mayRejectFrames(err) {
		n.onlyJSON.Store(true)
		q.unframed.Store(true)
		if api.HasCode(err, api.CodeInvalid) {
			err = errNoFrames
		}
	}
	wanted.over.Store(true)
	wanted.end()
	// A node that has had all of a batch answers 200, whatever becomes of its sends.
	if since := wanted.connected.Load(); err == nil {
		cutOffs = 0
	} else if since != nil && time.Since(*since) >= (q.attemptTimeout+upload)/2 {
		cutOffs++
	}
	for i := range outcomes {
		o := &outcomes[i]
		if err != nil && !o.early {
			*o = outcome{err: err}
		}
		if o.err != nil {
			o.cutOffs, o.company = cutOffs, len(calls)
			o.uncertain = uncertain(o.err)
			o.retryAfter = pauseAsked(o.err, advice.retryAfter)
		}
	}
	creditTurns(number, calls, outcomes)
	noteHosts(advice.hosts, outcomes)
	return outcomes, advice
}

// mayRejectFrames reports whether a batch may have failed for being binary, as at a node that has been rolled back, or at a firewall.
func mayRejectFrames(err error) bool {
	return api.HasCode(err, api.CodeInvalid) || proxyStatus(err)/100 == 4
}

// errNoFrames has the code that says "not applied, so try again".
var errNoFrames = api.Errorf(api.CodeOverloaded, "the node takes batches only as JSON")

// hail fails if an attempt has been made long, and its node does not answer a small request. Silence cuts
// attempts off as a narrow link does, and they would grow until one outlasted the silence by minutes.
func (q *requester) hail(n *node, upload time.Duration, cutOffs int) error {
	if cutOffs == 0 || upload <= longUpload {
		return nil
	}
	_, _, err := q.standing(n)
	if _, answered := err.(*api.Error); answered {
		return nil // it is for the batch to get a verdict
	}
	return err
}

// uncertain reports whether a message may have been applied although its
// attempt ended in err.
func uncertain(err error) bool {
	if problem, ok := err.(*api.Error); ok {
		return problem.Code.Uncertain()
	}
	return !errors.As(err, new(dialError)) && !errors.As(err, new(strangerError))
}

// fitFrame is false if a call has a producer or is a retry, for which a frame has no fields.
func fitFrame(calls []*call) bool {
	return !slices.ContainsFunc(calls, func(k *call) bool { return k.Producer != nil || k.Retries != "" })
}

func (k *call) namesMore() bool { return len(k.moreAfter) > 0 }

func encodeFrame(calls []*call, appendSend func(*api.Send, []byte) []byte) []byte {
	frame := api.BeginFrame(make([]byte, 0, encodedSize(calls, 12)), len(calls))
	s := new(api.Send)
	for _, k := range calls {
		s.Type, s.Key, s.Message, s.ID, s.Body = k.Type, k.Key, k.Name, k.ID, k.Body
		s.After, s.MoreAfter, s.AfterSent, s.Producer = k.after, k.moreAfter, k.afterSent, api.Producer{}
		s.Retries = k.Retries
		if k.Producer != nil {
			s.Producer = *k.Producer
		}
		frame = appendSend(s, frame)
	}
	return frame
}

// decodeFrame fills in the outcomes that have not come early.
func decodeFrame(answer []byte, outcomes []outcome) error {
	rest := make([]*outcome, 0, len(outcomes))
	for i := range outcomes {
		if !outcomes[i].early {
			rest = append(rest, &outcomes[i])
		}
	}
	return api.DecodeResults(answer, len(rest), func(i int, ack Ack, err *api.Error) {
		rest[i].ack = ack
		if err != nil {
			rest[i].err = err
		}
	})
}

// encodedSize is room for a batch whose form adds so much to each call.
func encodedSize(calls []*call, envelope int) int {
	size := envelope
	for _, k := range calls {
		size += envelope + len(k.Type) + len(k.Key) + len(k.Name) + len(k.ID) + len(k.after) + len(k.Body) + len(k.moreAfter)*(len(k.ID)+1)
	}
	return size
}

// encodeBatch writes an [api.Batch]. The bodies were checked when they came in,
// and a general encoder would go through each of them again.
func encodeBatch(calls []*call) []byte {
	b := append(make([]byte, 0, encodedSize(calls, 64)), `{"sends":[`...)
	for i, k := range calls {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendField(b, `{"type":`, k.Type)
		b = appendField(b, `,"key":`, k.Key)
		b = appendField(b, `,"message":`, k.Name)
		b = appendField(b, `,"id":`, k.ID)
		if k.after != "" {
			b = appendField(b, `,"after":`, k.after)
		}
		if k.Producer != nil {
			b = appendField(b, `,"producer":`, k.Producer.String())
		}
		if k.Retries != "" {
			b = appendField(b, `,"retries":`, k.Retries)
		}
		b = append(append(append(b, `,"body":`...), k.Body...), '}')
	}
	return append(b, "]}"...)
}

// appendField appends prefix, and then value, which is UTF-8, as a JSON string.
func appendField(b []byte, prefix, value string) []byte {
	b = append(append(b, prefix...), '"')
	for i := range len(value) {
		if c := value[i]; c < ' ' || c == '"' || c == '\\' {
			b = fmt.Appendf(b, `\u%04x`, c)
		} else {
			b = append(b, c)
		}
	}
	return append(b, '"')
}

// decodeAck reads the answer to a single send.
func decodeAck(answer []byte, outcomes []outcome) error {
	ack := &outcomes[0].ack
	if err := json.Unmarshal(answer, ack, syntaxOnly); err != nil || ack.Position == 0 {
		return errors.New("it is no acknowledgement")
	}
	return nil
}

// decodeResults reads an [api.BatchResults] into outcomes, in a single pass.
func decodeResults(answer []byte, outcomes []outcome) error {
	type flatResult struct {
		Status    int              `json:"status"`
		Position  ident.Position   `json:"position"`
		Token     ident.Token      `json:"token"`
		Duplicate bool             `json:"duplicate"`
		TakenIn   uint64           `json:"taken_in"`
		Erased    bool             `json:"erased"`
		Reply     jsontext.Value   `json:"reply"`
		Code      api.Code         `json:"code"`
		Detail    string           `json:"detail"`
		Settled   bool             `json:"settled"`
		ActorOnly bool             `json:"actor_only"`
		First     *api.FirstAnswer `json:"first"`
	}
	document := struct {
		Results []flatResult `json:"results"`
	}{make([]flatResult, 0, len(outcomes))}
	if err := json.Unmarshal(answer, &document, syntaxOnly); err != nil {
		return fmt.Errorf("the answer to a batch is malformed: %w", err)
	}
	if len(document.Results) != len(outcomes) {
		return fmt.Errorf("a batch of %d sends got %d results", len(outcomes), len(document.Results))
	}
	for i, r := range document.Results {
		if r.Status == http.StatusOK && r.Position > 0 {
			outcomes[i].ack = Ack{Position: r.Position, Token: r.Token, Duplicate: r.Duplicate, TakenIn: r.TakenIn, Erased: r.Erased, Reply: []byte(r.Reply)}
		} else if problem := (&api.Error{Status: r.Status, Code: r.Code, Detail: r.Detail, Position: r.Position, Settled: r.Settled, ActorOnly: r.ActorOnly, First: r.First}); problem.Genuine(r.Status) {
			outcomes[i].err = problem
		} else {
			return fmt.Errorf("a send got status %d and code %q, which no Keelhaul node would give it", r.Status, r.Code)
		}
	}
	return nil
}
