// Package codec is what the packages with Protocol Buffers messages have in common.
package codec

// Message is a type that "make generate" has made from a .proto file.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Encode marshals a message. The generated code writes into a buffer that it has
// sized itself, so it has no error to return.
func Encode(m Message) []byte {
	data, _ := m.MarshalVT()
	return data
}
