package api

// HandlerCounts is what one handler has done, over some time. A turn counts when it is taken, just before it is saved.
type HandlerCounts struct {
	Applied int64 `json:"applied"`
	Refused int64 `json:"refused"`
	Failed  int64 `json:"failed"` // it panicked, overran or returned an error, and saved nothing
	// RefusedMail is the part of Refused that other actors sent, without asking for an answer.
	RefusedMail int64 `json:"refused_mail"`

	Runs     int64 `json:"runs"`      // that were timed
	SlowRuns int64 `json:"slow_runs"` // of over 100 ms
	RunNs    int64 `json:"run_ns"`    // by the clock, of all together
}

// Plus adds other counts, times sign.
func (c HandlerCounts) Plus(o HandlerCounts, sign int64) HandlerCounts {
	return HandlerCounts{
		Applied: c.Applied + sign*o.Applied, Refused: c.Refused + sign*o.Refused, Failed: c.Failed + sign*o.Failed,
		RefusedMail: c.RefusedMail + sign*o.RefusedMail,
		Runs:        c.Runs + sign*o.Runs, SlowRuns: c.SlowRuns + sign*o.SlowRuns, RunNs: c.RunNs + sign*o.RunNs,
	}
}

// Turns are those applied or refused.
func (c HandlerCounts) Turns() int64 { return c.Applied + c.Refused }

// MeanMs is the time of a run.
func (c HandlerCounts) MeanMs() float64 { return float64(c.RunNs) / 1e6 / float64(max(c.Runs, 1)) }

// Handler is how one handler fares, on a node or on all.
type Handler struct {
	Type    string `json:"type"`
	Message string `json:"message"`

	// These are amounts a second, as in [Load].
	Turns    float64 `json:"turns"`
	Refusals float64 `json:"refusals"`
	Failures float64 `json:"failures"`

	// Total is since each node began to run its present build.
	Total HandlerCounts `json:"total"`
	// Deployed is the part of that on the nodes which changed their build within a day. Before is what their former one did.
	Deployed HandlerCounts `json:"deployed,omitzero"`
	Before   HandlerCounts `json:"before,omitzero"`
	// RefusedMail counts since the last hour that had none, whatever the build. LastRefusedMailMs is the date of the latest.
	RefusedMail       int64 `json:"refused_mail,omitempty"`
	LastRefusedMailMs int64 `json:"last_refused_mail_ms,omitempty"`
}

// Name is type/message.
func (h Handler) Name() string { return h.Type + "/" + h.Message }
