package journal

import "time"

const KindReceipt = byte(kindReceipt)

// GrowOlder adds to the shard's age. Nothing else may use the session meanwhile.
func (s *Session) GrowOlder(by time.Duration) { s.bornAge += by }
