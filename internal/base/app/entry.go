package app

import (
	"context"
	"errors"
)

// A call may wait for seconds on its way to the program's code: for a worker's start, or behind the search for a
// crash. What the host has read before then, be it the clock or a hold, is out of date. So the host gives a function,
// and whoever hands the call to the code asks that last of all, each time.

type entryKey struct{}

// WithEntryCheck has [MayEnter] ask check.
func WithEntryCheck(ctx context.Context, check func(context.Context) bool) context.Context {
	return context.WithValue(ctx, entryKey{}, check)
}

// MayEnter is for a provider's call that has nothing more to wait for. It may itself wait. If it says no, the call
// must end with [ErrWithdrawn].
func MayEnter(ctx context.Context) bool {
	check, _ := ctx.Value(entryKey{}).(func(context.Context) bool)
	return check == nil || check(ctx)
}

// ErrWithdrawn ends a call whose provider was not entered.
var ErrWithdrawn = errors.New("it was held or cancelled while it waited")

// ErrInterrupted marks an attempt that was cut short, perhaps by another call. It may have reached its service.
var ErrInterrupted = errors.New("its worker has ended, which may not be this call's doing")
