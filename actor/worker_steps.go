package actor

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/worker"
)

// This file writes the lines of steps and reads their answers: see docs/internals/worker-protocol.md.

// Foresees implements [app.Remote].
func (w *workerProgram) Foresees(a ident.Actor, message string) bool {
	h := w.types[a.Type].handlers[message]
	return h != nil && !h.reads.Load()
}

// Apart does too.
func (w *workerProgram) Apart(a ident.Actor) bool { return w.runner.Apart(a) }

// run is [app.Handler.Run].
func (w *workerProgram) run(message string, in app.Input) (app.Output, error) {
	s := in.Step
	if s == nil {
		s = &app.Step{Message: message, In: in}
		w.Work([]*app.Step{s})
	}
	return s.Finish(in)
}

// sentStep is a step that a worker is given.
type sentStep struct {
	*app.Step
	of       *workerType
	handler  *workerHandler
	identity app.Identity
	timeless []byte // the part of its line between the time and the occasion
}

func fail(s *app.Step, err error) {
	s.Finish = func(app.Input) (app.Output, error) { return app.Output{}, err }
	s.Done.Store(true)
}

// Work implements [app.Remote].
func (w *workerProgram) Work(steps []*app.Step) {
	request := worker.Request{Lines: make([]byte, 0, 256*len(steps)), Actors: make([]ident.Actor, 0, len(steps))}
	sent, broken := make([]sentStep, 0, len(steps)), false
	for i, step := range steps {
		if broken = broken && step.Chained; broken {
			continue
		}
		s := sentStep{Step: step, of: w.types[step.In.Actor.Type]}
		s.handler = s.of.handlers[step.Message]
		lines, err := s.appendLine(request.Lines)
		if broken = err != nil; broken && i == 0 {
			fail(step, err)
			return
		} else if !broken {
			sent, request.Lines, request.Actors = append(sent, s), lines, append(request.Actors, step.In.Actor)
		}
	}
	reader := &itemReader{of: sent[0].of, handler: sent[0].handler, below: steps[0].In.Rows}
	request.Read = reader.read
	if steps[0].Redate != nil {
		request.Redate = func(n int) []byte { return redate(sent[:n]) }
	}
	answers, err := w.runner.Run(request)
	if err != nil {
		fail(steps[0], err)
		return
	}
	var left *app.State // by the step before, unless the node does not know that
	for i, line := range answers {
		s := sent[i]
		if s.Chained && left == nil {
			continue
		} else if s.Chained {
			s.In.State = *left
		}
		left = w.take(s, line, i == 0, reader)
	}
}

// redate is a [worker.Request]'s Redate. It reads no body or state again, since the pool is locked meanwhile.
func redate(sent []sentStep) (lines []byte) {
	if !sent[0].Redate() {
		return nil
	}
	for _, s := range sent {
		lines, _ = s.appendOccasion(append(s.appendHead(lines), s.timeless...)) // only its time is new, so it cannot fail
		lines = append(lines, '\n')
	}
	return lines
}

// appendHead begins a line, as far as its time.
func (s *sentStep) appendHead(b []byte) []byte {
	b = strconv.AppendInt(append(b, "t\t"...), int64(s.handler.number), 10)
	return strconv.AppendInt(append(b, '\t'), s.In.Now.UnixMicro(), 10)
}

// appendLine fails if the node can tell that the step would.
func (s *sentStep) appendLine(b []byte) (_ []byte, err error) {
	in := &s.In
	b = s.appendHead(b)
	head := len(b)
	b = strconv.AppendInt(append(b, '\t'), int64(in.Position), 10)
	if b, err = jsontext.AppendQuote(append(b, '\t'), in.Actor.Key); err != nil {
		return nil, err
	}
	b = append(b, '\t')
	var body any
	if in.Stored {
		b, err = s.handler.message.appendJSON(b, in.Body)
	} else if body, s.identity, err = s.handler.readBody(in.Body, s.handler.identifier.Of); err == nil {
		b, err = s.handler.message.shape.Append(b, body, nil)
	}
	if err != nil {
		return nil, err
	}
	if s.Chained {
		b = append(b, "\t\t"...)
	} else if b, err = s.of.appendStateFields(b, in.State); err != nil {
		return nil, err
	}
	b = append(b, '\t')
	s.timeless = b[head:]
	if b, err = s.appendOccasion(b); err != nil {
		return nil, err
	}
	return append(b, '\n'), nil
}

// appendStateFields adds the state and its version, which is 0 if the actor has none.
func (k *workerType) appendStateFields(b []byte, stored app.State) ([]byte, error) {
	b, _, err := k.appendState(append(b, '\t'), stored)
	return strconv.AppendUint(append(b, '\t'), uint64(stored.Version), 10), err
}

// occasion is what only some turns are told.
type occasion struct {
	AfterLoss  bool          `json:"after_loss,omitzero"`
	DueUs      int64         `json:"due_us,omitzero"`
	Beats      int           `json:"beats,omitzero"`
	Reply      string        `json:"reply,omitzero"` // JSON in a string, so that only its own type decodes it
	Refused    *string       `json:"refused,omitzero"`
	TimedOut   bool          `json:"timed_out,omitzero"`
	Unanswered *app.NoAnswer `json:"unanswered,omitzero"`
}

func (s *sentStep) appendOccasion(b []byte) (_ []byte, err error) {
	in, result := &s.In, s.In.Result
	if !in.AfterLoss && in.Beat.Count == 0 && s.handler.result == nil && result.Ending == 0 {
		return b, nil
	}
	o := occasion{AfterLoss: in.AfterLoss, Beats: in.Beat.Count}
	if o.Beats > 0 {
		o.DueUs = in.Beat.Due.UnixMicro()
	}
	switch {
	case (s.handler.result == nil) != (result.Ending == 0):
		return nil, errors.New(
			"it was a message and is now a sequel, or the other way round: give the new one a name of its own",
		)
	case result.Ending == app.TimedOut, result.Ending == app.Replied && len(result.Data) == 0:
		o.TimedOut = true
	case result.Ending == app.Unanswered:
		o.Unanswered = new(app.NoAnswerOf(result.Data))
	case result.Ending == app.Refused:
		o.Refused = new(string(result.Data))
	case result.Ending == app.Replied:
		reply, err := s.handler.result.appendJSON(nil, result.Data)
		if err != nil {
			return nil, err
		}
		o.Reply = string(reply)
	}
	text, err := json.Marshal(&o, jsontext.AllowInvalidUTF8(true)) // a reason may have been cut
	return append(b, text...), err
}

// answer is a worker's to a step that has gone well.
type answer struct{ state, reply, effects, wasIndexed, indexed []byte }

// errGaveUp is the verdict of a step that has not been taken.
var errGaveUp = fmt.Errorf("%w: the worker passed over it", app.ErrNoWorker)

var errGarbled = errors.New(
	"the worker's answer is not in Keelhaul's protocol: install its library and the node from one release",
)

func parseAnswer(line []byte) (a answer, _ error) {
	verdict, rest, _ := bytes.Cut(line, []byte{'\t'})
	if string(verdict) != "." {
		return a, parseVerdict(string(verdict), rest)
	}
	found := true
	for _, part := range [...]*[]byte{&a.state, &a.reply, &a.effects, &a.wasIndexed} {
		*part, rest, found = bytes.Cut(rest, []byte{'\t'})
	}
	if a.indexed = rest; !found {
		return a, errGarbled
	}
	return a, nil
}

// parseVerdict reads how a step or a call has come to nothing.
func parseVerdict(verdict string, details []byte) error {
	var why struct {
		Text   string `json:"text"`
		ForLog string `json:"log"`
		Stack  string `json:"stack"`
	}
	if verdict == "-" {
		return errGaveUp
	} else if json.Unmarshal(details, &why, jsontext.AllowInvalidUTF8(true)) != nil {
		return errGarbled
	}
	switch verdict {
	case "R":
		return &app.Refusal{Reason: why.Text}
	case "N":
		return &app.NotYet{Reason: why.Text}
	case "B":
		return &app.BadMessage{Err: errors.New(why.Text)}
	case "U":
		return fmt.Errorf("%s: %w", why.Text, app.ErrNotSent)
	case "F":
		return &app.Raised{Text: why.Text, ForLog: why.ForLog, Stack: why.Stack}
	}
	return errGarbled
}

// take gives a step its answer, and returns the state from which the worker has gone on, if the node has that too.
func (w *workerProgram) take(s sentStep, line []byte, first bool, reader *itemReader) *app.State {
	a, err := parseAnswer(line)
	if first && reader.spoilt() != nil {
		err = reader.spoilt()
	}
	var state app.State
	if err == nil && len(a.state) > 0 {
		state, err = s.of.storeState(a.state)
	}
	switch bad := err.(type) {
	case nil:
		s.Finish = func(in app.Input) (app.Output, error) {
			out, err := w.finish(s, a, state, &in)
			out.Identity = s.identity
			return out, err
		}
		s.Done.Store(true)
		if state.Version == 0 {
			return nil
		}
		return &state
	case *app.Refusal:
		s.Finish = func(app.Input) (app.Output, error) { return app.Output{Identity: s.identity}, bad }
		s.Done.Store(true)
		return &s.In.State
	case *app.BadMessage:
		if s.In.Stored {
			const invalid = "the stored message is no longer valid"
			err = &app.Raised{Text: invalid + ": " + bad.Error(), ForLog: invalid}
		}
	}
	if err == errGaveUp && !first {
		s.handler.reads.Store(true)
	} else {
		fail(s.Step, err)
	}
	return nil
}

// What a worker is to tell of a state, besides one index's place in its list.
const inspectState, inspectIndexes = "", "*"

// inspect has a worker migrate a state, and perhaps index it.
func (k *workerType) inspect(stored app.State, which string) (answer, error) {
	line, err := k.appendStateFields(fmt.Appendf(nil, "s\t%d\t\t\t\t%s", k.number, which), stored)
	if err != nil {
		return answer{}, err
	}
	answers, err := k.runner.Run(worker.Request{Lines: append(line, '\t', '\n'), Actors: []ident.Actor{{Type: k.name}}})
	if err != nil {
		return answer{}, err
	}
	return parseAnswer(answers[0])
}

// entries reads a list that has each index's value as a query would spell it, or null.
func (k *workerType) entries(list []byte) (entries []app.IndexEntry, _ error) {
	var texts []*string
	if json.Unmarshal(list, &texts) != nil || len(texts) != len(k.indexes) {
		return nil, errGarbled
	}
	for i, x := range k.indexes {
		if texts[i] == nil {
			continue
		}
		value, err := x.Kind.Parse(*texts[i])
		if err != nil {
			return nil, fmt.Errorf("a value of the index %q must be %v", x.Name, err)
		}
		entries = append(entries, app.IndexEntry{Index: x.ID, Value: value})
	}
	return entries, nil
}

// indexChange compares a turn's entries with those before it. A worker gives none for a state that an index cannot
// take.
func (k *workerType) indexChange(a answer, before app.State, ends bool) (change app.IndexChange, err error) {
	if len(k.indexes) == 0 ||
		!ends && before.Version != 0 && bytes.Equal(a.wasIndexed, a.indexed) && len(a.indexed) > 0 {
		return change, nil
	}
	if !ends {
		if change.Entries, err = k.entries(a.indexed); err != nil {
			return change, err
		}
	}
	var was []app.IndexEntry
	if before.Version != 0 {
		was, err = k.entries(a.wasIndexed)
	}
	if err == nil && slices.EqualFunc(was, change.Entries, app.IndexEntry.Equal) {
		return app.IndexChange{}, nil
	}
	change.Changed = true
	return change, nil
}
