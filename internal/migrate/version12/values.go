// Package version12 converts the values that a program stores to the form of cluster version 12, until the version rises.
package version12

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

// Format holds back what cluster version 13 has added to stored values, for as long as older nodes may read them.
// It wraps each function by which a program gives the runtime a value to store.
type Format struct {
	Version func() uint32 // the cluster's
}

func (f Format) heldBack() bool { return f.Version() < values.MixedLengthsVersion }

func (f Format) value(data []byte, err error) ([]byte, error) {
	if f.heldBack() {
		data = values.AsVersion12(data)
	}
	return data, err
}

func (f Format) result(r app.Result, err error) (app.Result, error) {
	r.Data, err = f.value(r.Data, err)
	return r, err
}

func (f Format) rewriter(rewrite func([]byte) ([]byte, error)) func([]byte) ([]byte, error) {
	if rewrite == nil {
		return nil
	}
	return func(old []byte) ([]byte, error) { return f.value(rewrite(old)) }
}

// Types wraps the handlers and rewriters of actor types.
func (f Format) Types(given app.Registry) app.Registry {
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

func (f Format) handler(original *app.Handler) *app.Handler {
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

// Services wraps the providers.
func (f Format) Services(given app.Services) app.Services {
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
