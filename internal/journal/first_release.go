package journal

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The first release laid some rows out in other ways than all since. They come
// only from its backups, and are rewritten on their way in, each by itself.

// firstHistory is that release's kind for history, whose order was the era.
const firstHistory = kindHead + 7

// FromFirstRelease gives rows of that release's backups as a later one would have stored them.
func FromFirstRelease(rows api.Rows) (now api.Rows, _ error) {
	for len(rows) > 0 {
		row, rest, ok := rows.Next()
		if !ok {
			return nil, ErrRows
		}
		row, err := relaid(row)
		if err != nil {
			return nil, ErrRows
		}
		now, rows = now.Append(row.Key, row.Value), rest
	}
	return now, nil
}

func relaid(row api.Row) (_ api.Row, err error) {
	start, rest := row.Key[:sliceKeyLen], row.Key[sliceKeyLen:]
	address, name, _ := cutText(rest) // in the kinds that had no order
	switch kind(row.Key[0]) {
	case kindHead:
		var head pb.Head
		err = head.UnmarshalVT(row.Value)
		head.Names = nil // they would deny the new names of its parked messages
		row.Value = codec.Encode(&head)
	case kindReceipt:
		var r pb.Receipt
		err = r.UnmarshalVT(row.Value)
		row.Value = codec.Encode(&pb.Receipt{
			Position: r.Position, Token: r.Token, FirstFingerprint: r.Fingerprint, Request: r.Request, Refused: r.Refused, Reply: r.Reply,
		})
	case kindSent:
		var count pb.Count
		err = count.UnmarshalVT(row.Value)
		count.Topic = uint32(firstTopic(string(name)))
		row.Value = codec.Encode(&count)
	case kindOutbox:
		to, _, _ := cutText(name)
		row.Key = slices.Concat(start, firstTopic(to).order(), rest)
	case firstHistory: // as the newest, so that none expires early
		row.Key = slices.Concat([]byte{byte(historyRing.at(restoredEra))}, start[1:], rest[min(4, len(rest)):])
	case kindParked:
		var stuck pb.Stuck
		err = stuck.UnmarshalVT(row.Value)
		row.Key = slices.Concat(start, appendText(nil, address), []byte(IDOf(&stuck)))
	case kindReceived, kindTimer, kindDue, kindCallDue, kindRefused, kindItem:
	default:
		err = ErrRows
	}
	return row, err
}

// firstTopic goes by the receiver alone, since a route's count and all its mail must have the same.
func firstTopic(to string) Topic {
	receiver, _ := ident.ParseActor(to)
	return TopicOf(receiver.Type, "", false)
}

// givenFor reports whether a client's receipt has the fingerprint of that message, as whichever release took it.
func givenFor(r *pb.Receipt, message string, body []byte) bool {
	if r.FirstFingerprint != 0 {
		return r.FirstFingerprint == xxhash.Sum64(slices.Concat([]byte(message), []byte{0}, body))
	}
	return Fingerprint(message, body).Matches(r)
}
