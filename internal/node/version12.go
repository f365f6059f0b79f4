package node

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

// beginHoldingBack is [begin] for a program that writes its values in the cluster's version. It runs only once the life has begun.
func beginHoldingBack(cfg Config) (l *life, err error) {
	format := valueFormat{func() uint32 { return l.directory.Table().ClusterVersion }}
	cfg.Types, cfg.Services = format.types(cfg.Types), format.services(cfg.Services)
	return begin(cfg)
}

// valueFormat holds back what cluster version 13 has added to stored values, for as long as older nodes may read them.
// It wraps each function by which a program gives the runtime a value to store.
type valueFormat struct{ version func() uint32 }

func (f valueFormat) heldBack() bool { return f.version() < values.MixedLengthsVersion }

func (f valueFormat) value(data []byte, err error) ([]byte, error) {
	if f.heldBack() {
		data = values.AsVersion12(data)
	}
	return data, err
}

func (f valueFormat) result(r app.Result, err error) (app.Result, error) {
	r.Data, err = f.value(r.Data, err)
	return r, err
}

func (f valueFormat) rewriter(rewrite func([]byte) ([]byte, error)) func([]byte) ([]byte, error) {
	if rewrite == nil {
		return nil
	}
	return func(old []byte) ([]byte, error) { return f.value(rewrite(old)) }
}

func (f valueFormat) types(given app.Registry) app.Registry {
	wrapped := app.Registry{}
	for name, original := range given {
		t := *original
		t.Handlers = map[string]*app.Handler{}
		for message, h := range original.Handlers {
			t.Handlers[message] = f.handler(h)
		}
		if original.RewriteState != nil {
			t.RewriteState = func(old app.State) (app.State, error) {
				state, err := original.RewriteState(old)
				state.Data, err = f.value(state.Data, err)
				return state, err
			}
		}
		if original.RewriteItem != nil {
			t.RewriteItem = func(collection string, old []byte) ([]byte, error) {
				return f.value(original.RewriteItem(collection, old))
			}
		}
		wrapped[name] = &t
	}
	return wrapped
}

func (f valueFormat) handler(original *app.Handler) *app.Handler {
	h := *original
	h.RewriteBody, h.RewriteResult = f.rewriter(h.RewriteBody), f.rewriter(h.RewriteResult)
	h.Run = func(in app.Input) (app.Output, error) {
		out, err := original.Run(in)
		if f.heldBack() {
			holdBack(&out)
		}
		return out, err
	}
	return &h
}

func holdBack(out *app.Output) {
	out.State.Data, out.Reply = values.AsVersion12(out.State.Data), values.AsVersion12(out.Reply)
	for i, send := range out.Sends {
		out.Sends[i].Body = values.AsVersion12(send.Body)
	}
	for i, timer := range out.Timers {
		out.Timers[i].Body = values.AsVersion12(timer.Body)
		if timer.Call != nil && timer.Call.Request != nil {
			timer.Call.Request = values.AsVersion12(timer.Call.Request)
		}
	}
	for _, row := range out.Rows {
		row.Value = values.AsVersion12(row.Value)
	}
}

func (f valueFormat) services(given app.Services) app.Services {
	wrapped := app.Services{}
	for name, original := range given {
		s := *original
		s.RewriteRequest = f.rewriter(s.RewriteRequest)
		s.Try = func(ctx context.Context, key string, request []byte) (app.Result, error) {
			return f.result(original.Try(ctx, key, request))
		}
		s.Reply = func(reply []byte) (app.Result, error) { return f.result(original.Reply(reply)) }
		wrapped[name] = &s
	}
	return wrapped
}
