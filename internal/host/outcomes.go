package host

import pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"

// countOutcome counts a turn for the handler that has run for it, if one has.
func (r run) countOutcome(j *job, turn *pb.Record) {
	switch {
	case r.forecast == nil:
	case turn.Outcome == pb.Outcome_APPLIED:
		r.forecast.outcomes.Applied()
	case turn.Outcome == pb.Outcome_REFUSED:
		r.forecast.outcomes.Refused(turn.From != "" && turn.Exchange == "", j.now)
	}
}
