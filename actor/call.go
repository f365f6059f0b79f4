package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Service names an operation outside the cluster, which takes a Q and gives an R:
//
//	const Payments actor.Service[Debit, Receipt] = "payments"
//
// Actors know only this name. [Service.Provide] puts code behind it, so the same
// actors can call the real thing on a node and a fake in a test.
type Service[Q, R any] string

// Call has a request made of a service, once the turn is saved, and does not wait.
// The request is tried until the service replies or refuses, through any failure of the
// service or the cluster, unless a [Deadline], a [Retry], [CancelCall] or an operator ends it [Unanswered].
// Then the sequel takes one turn. Calls are made in no particular order.
//
// No system can make a request exactly once over a network. So each attempt
// carries the same key, and it is for the service to act only once on it.
//
// Give a call that must not happen twice a name, with [Named]. Without one, its key comes from the
// request and the path that led to it, which may differ when a restore has lost the turn and it is taken again.
func Call[S, Q, R any](t *Turn[S], service Service[Q, R], request Q, then Sequel[S, R], options ...CallOption) {
	if call := t.newCall(string(service), options); call != nil {
		var ok bool
		if call.Request, ok = t.marshal(&request, t.program.requestEncoder(call.Service, reflect.TypeFor[Q]())); ok {
			t.await(app.NewExchange(t.rand), t.now, call, then)
		}
	}
}

// CancelCall withdraws this actor's call of that name, if it is pending. Once the turn is saved
// no further attempt begins, and the sequel gets [Unanswered] with [ErrCancelled]. But an attempt
// that is under way runs to its end, and if the service answers it, the sequel gets that answer.
func CancelCall[S, Q, R any](t *Turn[S], service Service[Q, R], name CallName) {
	if call := t.newCall(string(service), []CallOption{name}); call != nil {
		call.Cancel = true
		t.timers = append(t.timers, app.Timer{Name: app.SequelTimer("cancel"), Call: call})
	}
}

// newCall returns nil if it has spoiled the turn.
func (t *Turn[S]) newCall(service string, options []CallOption) *app.Call {
	if err := checkName(service); err != nil {
		t.failure = fmt.Errorf("service %.70q: %w", service, err)
		return nil
	}
	call := &app.Call{Service: service}
	for _, option := range options {
		option.applyTo(call, t.now, &t.effects)
	}
	return call
}

// Limits protects a service from a node, and a node from the service.
type Limits struct {
	// Concurrency is how many attempts each node makes at once; 64 if zero.
	// Other calls wait on the disk, and delay nothing else.
	Concurrency int
	// PerSecond is the most attempts that all nodes together begin in a second, evenly spaced; any number if zero.
	// The others wait on the disk, and their deadlines run on. It may be exceeded for a moment while a node fails or returns.
	PerSecond int
	// Timeout ends the context of an attempt; 10 s if zero, and at most a year.
	Timeout time.Duration
}

// Provider is the code behind a [Service].
type Provider struct {
	name    string
	service *app.Service
	err     error
	types   *serviceTypes
	bind    func(service *app.Service, replies *place) // gives one program's copy of service its functions
}

// Provide says how to make one attempt at a call. try must pass the key on, as an
// Idempotency-Key header for instance, and must return soon after ctx ends.
//
// A reply or a [*Refusal] goes to the sequel. Any other error, or a panic, leaves
// the outcome unknown unless it wraps [ErrNotSent], and the call is tried again as its [Retry] says.
// The error is saved, logged and shown to operators, so keep the request and any credentials out of it.
//
// The conversions are for requests that an earlier release has stored.
func (s Service[Q, R]) Provide(try func(ctx context.Context, key string, request Q) (R, error), limits Limits, earlier ...Conversion) Provider {
	p := Provider{name: string(s), service: &app.Service{
		Concurrency: cmp.Or(limits.Concurrency, 64), Timeout: min(cmp.Or(limits.Timeout, 10*time.Second), app.LongestTimeout),
		PerSecond: limits.PerSecond,
	}}
	p.err = checkName(p.name)
	p.types = &serviceTypes{request: reflect.TypeFor[Q](), reply: reflect.TypeFor[R](), earlier: earlier}
	if limits.Concurrency < 0 || limits.Timeout < 0 || limits.PerSecond < 0 {
		p.err = errors.Join(p.err, errors.New("its limits cannot be negative"))
	}
	p.bind = func(service *app.Service, replies *place) {
		service.Try = func(ctx context.Context, key string, body []byte) (app.Result, error) {
			var request Q
			if err := p.types.requests.decode(body, &request); err != nil {
				return app.Result{}, fmt.Errorf("%w: %w", app.ErrRequestMisfit, err)
			}
			reply, err := try(ctx, key, request)
			return resultOf(replies, reply, err)
		}
		service.Reply = func(body []byte) (app.Result, error) {
			var reply R
			if err := decodeRequest(body, &reply, nil, false); err != nil {
				return app.Result{}, err
			}
			return resultOf(replies, reply, nil)
		}
	}
	return p
}

func resultOf[R any](replies *place, reply R, err error) (app.Result, error) {
	result := app.Result{Ending: app.Replied}
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		result = app.Result{Ending: app.Refused, Data: []byte(limits.Cut(refusal.Reason, limits.Reason))}
	} else if err != nil {
		return app.Result{}, err
	} else if result.Data, err = replies.encodeMessage(&reply); err != nil {
		return app.Result{}, fmt.Errorf("%w: %w", app.ErrMisfit, fmt.Errorf("cannot encode the reply %T: %w", reply, err))
	}
	if size := app.Counted(result.Data); size > api.MaxBodyBytes {
		return app.Result{}, fmt.Errorf("%w: the result is %d bytes, over the limit of %d: return less of it", app.ErrMisfit, size, api.MaxBodyBytes)
	}
	return result, nil
}

// Services is [ServicesOf] for providers that belong to no program.
func Services(providers ...Provider) (app.Services, error) { return ServicesOf(nil, providers...) }

// ServicesOf is to providers what [Registry] is to definitions. It tells each side of the other's conversions,
// which requests and replies record, so it must return before any turn of those types runs.
func ServicesOf(types app.Registry, providers ...Provider) (app.Services, error) {
	services, whole := app.Services{}, programOf(types)
	var errs []error
	for _, p := range providers {
		if p.service != nil {
			p.service = new(*p.service)
			replies, err := p.types.compile(p.name, p.service, whole)
			p.bind(p.service, replies)
			p.err = errors.Join(p.err, err)
		}
		switch {
		case p.service == nil:
			errs = append(errs, errors.New("empty actor.Provider: make it with a service's Provide"))
		case p.err != nil:
			errs = append(errs, fmt.Errorf("service %q: %w", p.name, p.err))
		case services[p.name] != nil:
			errs = append(errs, fmt.Errorf("service %q is provided twice: drop or rename one", p.name))
		}
		services[p.name] = p.service
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return services, nil
}
