package journal

import "time"

// GrowOlder adds to the shard's age. Nothing else may use the session meanwhile.
func (s *Session) GrowOlder(by time.Duration) { s.bornAge += by }

// SweepBefore is the oldest era that [Session.Expire] would keep now.
func (s *Session) SweepBefore() uint32 { return s.eraAt(s.age() - s.Retention - s.eraLength()/8) }
