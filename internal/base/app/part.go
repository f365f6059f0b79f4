package app

// AppendParted is [Part] into memory that the caller has.
func AppendParted(to, data, ref []byte) []byte {
	head := data[:len(data)-valueTrailer-len(SchemaOf(data))]
	return appendTail(append(to, head...), ref, partedMagic)
}
