package journal

import (
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const KindReceipt = byte(kindReceipt)

// GrowOlder adds to the shard's age. Nothing else may use the session meanwhile.
func (s *Session) GrowOlder(by time.Duration) { s.bornAge += by }

func (s *Session) Padding() pb.Padding { return s.meta.Load().Padding }
