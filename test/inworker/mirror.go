package inworker

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/internal/worker/shape"
	"github.com/keelhaul/keelhaul/test/must"
)

// Mirror is a worker for a Go type, which speaks JSON as one in another language would. So any test
// of that type can be run through a pool. It knows messages, replies, mail, timers and indexes of texts.
func Mirror(t *app.Type) Program {
	m := &mirror{typ: t, names: slices.Sorted(maps.Keys(t.Handlers)), codec: must.Get(values.ForState(t.State))}
	m.shapes = map[reflect.Type]*shape.Shape{}
	declared := worker.Type{Name: t.Name, Feed: t.Feed, States: []worker.Schema{m.declare(t.State)}}
	for _, name := range m.names {
		h := t.Handlers[name]
		declared.Handlers = append(
			declared.Handlers,
			worker.Handler{Name: name, Message: m.declare(h.Message), Reply: m.declare(h.Reply), Internal: !h.Open},
		)
	}
	for _, x := range t.Indexes {
		declared.Indexes = append(
			declared.Indexes,
			worker.Index{Name: x.Name, Version: x.Version, Kind: string(x.Kind)},
		)
	}
	return Program{Manifest: must.Get(json.Marshal(worker.Manifest{Types: []worker.Type{declared}})), Step: m.step}
}

type mirror struct {
	typ    *app.Type
	names  []string
	codec  *values.Codec
	shapes map[reflect.Type]*shape.Shape
}

func (m *mirror) declare(t reflect.Type) worker.Schema {
	if t == nil {
		return nil
	}
	schema := []byte("{" + schemaOf(t) + "}")
	m.shapes[t] = must.Get(shape.Parse(schema, t.Name()))
	return schema
}

func schemaOf(t reflect.Type) string {
	switch t.Kind() {
	case reflect.String:
		return `"type":"string","default":""`
	case reflect.Int, reflect.Int64:
		return `"type":"integer","default":0`
	case reflect.Slice:
		return `"type":"array","default":[],"items":{` + schemaOf(t.Elem()) + "}"
	}
	var fields []string
	for f := range t.Fields() {
		name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		fields = append(fields, fmt.Sprintf("%q:{%s}", name, schemaOf(f.Type)))
	}
	return `"type":"object","default":{},"properties":{` + strings.Join(fields, ",") + "}"
}

// whole adds the fields that Go has left out.
func (m *mirror) whole(t reflect.Type, text []byte) []byte {
	if t == nil {
		return nil
	}
	return must.Get(m.shapes[t].Append(nil, must.Get(m.shapes[t].Decode(text, shape.Go)), nil))
}

// KeyOf returns that of a turn's actor, and "" for any other step.
func KeyOf(line []byte) (key string) {
	_ = json.Unmarshal(bytes.Split(line, []byte{'\t'})[4], &key) // which is empty for those
	return key
}

func (m *mirror) step(_ *Process, line, before []byte) []byte {
	fields := bytes.Split(line, []byte{'\t'})
	text := fields[6]
	if last := bytes.Split(before, []byte{'\t'}); len(text) == 0 && string(last[0]) == "." {
		text = last[1]
	} else if len(text) == 0 && string(last[0]) == "R" {
		var refusal struct{ State string }
		_ = json.Unmarshal(last[1], &refusal) // it is our own
		text = []byte(refusal.State)
	} else if len(text) == 0 {
		return []byte("-")
	}
	value := reflect.New(m.typ.State).Interface()
	_ = json.Unmarshal(text, value) // the checker would see a zero
	state := app.State{Version: 1, Data: must.Get(m.codec.Encode(nil, value))}
	if line[0] == 's' {
		return fmt.Appendf(nil, ".\t%s\t\t\t\t%s", text, m.indexed(state, string(fields[5])))
	}

	number := func(i int) int64 { return must.Get(strconv.ParseInt(string(fields[i]), 10, 64)) }
	h := m.typ.Handlers[m.names[number(1)]]
	out, err := h.Run(app.Input{
		Actor: ident.Actor{
			Type: m.typ.Name,
			Key:  KeyOf(line),
		}, Now: time.UnixMicro(number(2)), Position: ident.Position(number(3)),
		Body: fields[5], State: state,
	})
	if err != nil {
		verdict := "F"
		if _, refused := errors.AsType[*app.Refusal](err); refused {
			verdict = "R"
		}
		return fmt.Appendf(
			nil,
			"%s\t%s",
			verdict,
			must.Get(json.Marshal(map[string]string{"text": err.Error(), "state": string(text)})),
		)
	}
	return fmt.Appendf(
		nil,
		".\t%s\t%s\t%s\t%s\t%s",
		m.whole(m.typ.State, must.Get(m.typ.View(out.State))),
		m.whole(h.Reply, out.Reply),
		m.effects(out),
		m.indexed(state, "*"),
		m.indexed(out.State, "*"),
	)
}

func (m *mirror) effects(out app.Output) []byte {
	type object = map[string]any
	list := []object{}
	for _, s := range out.Sends {
		list = append(
			list,
			object{
				"do":      "send",
				"type":    s.To.Type,
				"key":     s.To.Key,
				"message": s.Message,
				"body":    json.RawMessage(app.Unstamped(s.Body)),
			},
		)
	}
	for _, t := range out.Timers {
		if t.Message == "" {
			list = append(list, object{"do": "cancel_timer", "name": t.Name})
		} else {
			list = append(list, object{
				"do": "timer", "name": t.Name, "due_us": t.DueMs * 1000,
				"message": t.Message, "body": json.RawMessage(app.Unstamped(t.Body)),
			})
		}
	}
	return must.Get(json.Marshal(list))
}

func (m *mirror) indexed(state app.State, which string) []byte {
	texts := make([]any, len(m.typ.Indexes))
	for _, entry := range must.Get(m.typ.IndexState(state, 0)) {
		i := slices.IndexFunc(m.typ.Indexes, func(x app.Index) bool { return x.ID == entry.Index })
		if which == "*" || which == strconv.Itoa(i) {
			texts[i] = app.IndexText.Show(entry.Value)
		}
	}
	return must.Get(json.Marshal(texts))
}
