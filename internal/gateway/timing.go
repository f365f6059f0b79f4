package gateway

import (
	"net/http"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// maxTimeout caps what a client may ask for. Answering sooner keeps the promise.
const maxTimeout = 5 * time.Minute

// timing divides a request's time-out between the layers:
//
//	start ────────────────── work ──── answer ── time-out
//
// The cluster is told to give up at work, so that an answer that says what
// happened, such as 425, can still travel back from another node. At answer the
// gateway stops waiting and says 503, which leaves time to write that.
type timing struct {
	work, answer time.Time
}

// newTiming counts the time for which the node held up the connection's handshake, as the caller
// does. But the request keeps enough to get through the queue, or the handshake would be wasted.
func newTiming(start time.Time, timeout, held time.Duration) timing {
	timeout = max(timeout-held, min(timeout, admission.MaxWait))
	end := start.Add(timeout)
	return timing{
		work:   end.Add(-min(timeout/4, 250*time.Millisecond)),
		answer: end.Add(-min(timeout/20, 50*time.Millisecond)),
	}
}

// timeoutOf returns the default along with an error, since that too must be
// reported in time.
func timeoutOf(h http.Header) (time.Duration, *api.Error) {
	value, err := optionalHeader(h, api.HeaderTimeout)
	if err != nil || value == "" {
		return api.DefaultTimeout, err
	}
	ms, parseErr := strconv.ParseInt(value, 10, 64)
	if parseErr != nil || ms < 1 {
		return api.DefaultTimeout, invalid("%s must be a whole number of milliseconds, 1 or more, not %.40q", api.HeaderTimeout, value)
	}
	return time.Duration(min(ms, maxTimeout.Milliseconds())) * time.Millisecond, nil
}
