package actor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/internal/worker/shape"
)

// provider is [Service.Provide] for one of a worker's services.
func (w *workerProgram) provider(number int, d worker.Service) (Provider, error) {
	requests, err1 := newShapedPlace(d.Request, "request", "the stored request")
	replies, err2 := newShapedPlace(d.Reply, "reply", "the reply")
	err := cmp.Or(err1, err2)
	if err == nil && (requests == nil || replies == nil || d.Concurrency < 0 || d.TimeoutUs < 0) {
		err = errors.New("it needs a request and a reply, and its limits cannot be negative")
	}
	if err != nil {
		return Provider{}, fmt.Errorf("service %q: %w", d.Name, err)
	}
	w.requests[d.Name] = requests
	p := Provider{name: d.Name, err: checkName(d.Name), types: &serviceTypes{request: requests.typ, reply: replies.typ}}
	p.service = &app.Service{
		Remote: true, Concurrency: cmp.Or(d.Concurrency, 64),
		Timeout: min(cmp.Or(microseconds(d.TimeoutUs), 10*time.Second), app.LongestTimeout),
	}
	p.bind = func(service *app.Service, _ *place) {
		for i := range service.Places {
			if service.Places[i].Name == "request" {
				requests.declare(&service.Places[i])
			}
		}
		service.Reply = func(body []byte) (app.Result, error) { return replies.result(body, shape.Client) }
		service.Try = func(ctx context.Context, key string, body []byte) (app.Result, error) {
			request, err := requests.appendJSON(fmt.Appendf(nil, "%d\t%s\t", number, key), body)
			if err != nil {
				return app.Result{}, fmt.Errorf("%w: %v", app.ErrRequestMisfit, err)
			}
			line, err := w.runner.Call(ctx, request)
			if err != nil {
				return app.Result{}, err
			}
			return replies.resultOfCall(line)
		}
	}
	return p, nil
}

func (p *shapedPlace) resultOfCall(line []byte) (app.Result, error) {
	verdict, rest, _ := bytes.Cut(line, []byte{'\t'})
	if string(verdict) == "." {
		result, err := p.result(rest, shape.Worker)
		if err != nil {
			err = fmt.Errorf("%w: %v", app.ErrMisfit, err)
		}
		return result, err
	}
	switch err := parseVerdict(string(verdict), rest).(type) {
	case *app.Refusal:
		return app.Result{Ending: app.Refused, Data: []byte(limits.Cut(err.Reason, limits.Reason))}, nil
	case *app.BadMessage:
		return app.Result{}, fmt.Errorf("%w: the stored request is no longer valid: %v", app.ErrRequestMisfit, err)
	default:
		return app.Result{}, err
	}
}

func (p *shapedPlace) result(reply []byte, source shape.Source) (app.Result, error) {
	data, err := p.store(reply, source)
	if err != nil {
		return app.Result{}, fmt.Errorf("the reply does not fit its declared type: %v", err)
	} else if size := app.Counted(data); size > api.MaxBodyBytes {
		return app.Result{}, fmt.Errorf("the result is %d bytes, over the limit of %d: return less of it",
			size, api.MaxBodyBytes)
	}
	return app.Result{Ending: app.Replied, Data: data}, nil
}
