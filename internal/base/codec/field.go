package codec

import "google.golang.org/protobuf/encoding/protowire"

// CutField finds the first field of a number in a message. If there is none,
// all of data is before it, and value is nil.
func CutField(data []byte, number protowire.Number) (before, value, after []byte, err error) {
	for rest := data; len(rest) > 0; {
		field, typ, n := protowire.ConsumeTag(rest)
		if n < 0 {
			return nil, nil, nil, protowire.ParseError(n)
		}
		size := protowire.ConsumeFieldValue(field, typ, rest[n:])
		if size < 0 {
			return nil, nil, nil, protowire.ParseError(size)
		}
		if field == number && typ == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(rest[n:])
			return data[:len(data)-len(rest)], value, rest[n+size:], nil
		}
		rest = rest[n+size:]
	}
	return data, nil, nil, nil
}
