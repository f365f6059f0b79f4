package host

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
)

// discreet words a handler's failure for the log, which more people read than
// may see the messages. A panic's value, or an error from a decoder or from the
// application, may quote a body or a state, so only its type is named. The whole
// text goes to the sender, or stays with the parked message.
func discreet(err error) string {
	if p, ok := errors.AsType[*panicked](err); ok {
		if _, fromGo := p.value.(runtime.Error); fromGo {
			return p.Error()
		}
		return fmt.Sprintf("panic with a %T", p.value)
	}
	cause := errors.Unwrap(err)
	if cause == nil {
		return err.Error() // the runtime wraps all errors but its own
	}
	ours, _, _ := strings.Cut(err.Error(), cause.Error())
	return fmt.Sprintf("%sa %T", ours, cause)
}
