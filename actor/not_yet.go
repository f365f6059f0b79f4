package actor

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// NotYet is a handler's error for a message that has come too early, such as an event of a shipment that
// nobody has opened. Unlike a refusal it is no turn: nothing is saved, and the message may come again. It may be wrapped.
//
// A client gets the code "not_yet", and its id stays free. Mail, timers and sequels are tried again, and parked if
// that goes on. A sender's later mail to this actor waits meanwhile, so never wait for something that is among that.
func NotYet(format string, args ...any) error {
	return &app.NotYet{Reason: fmt.Sprintf(format, args...)}
}

// verdictOf says what a handler means by its error.
func verdictOf(err error) error {
	if _, early := errors.AsType[*app.NotYet](err); early {
		return &app.NotYet{Reason: err.Error()}
	}
	return &app.Refusal{Reason: err.Error()}
}
