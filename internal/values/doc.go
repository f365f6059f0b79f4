// Package values writes a program's values by their fields, and reads them in any later or earlier release.
//
// Each value is stored with its writer's schema, and a reader compares that with its own. So nothing is guessed from the
// bytes, and no method of the program is probed. One table, [resolver.rule], says what a reader may do with what a writer
// wrote. It compiles the reader, and the same pass gives the verdict on a deploy, so the two cannot disagree.
//
//	declare.go    what a program says of the types that cannot be seen through
//	describe.go   what a Go type is stored as, and what is refused at start-up
//	schema.go     that description, and its stored form
//	encode.go     the writer, which refuses what would not come back
//	decode.go     the bytes of each kind
//	resolve.go    the table
//	carry.go      the marked fields that a release keeps without knowing them
//	leaf.go       words and sealed types, which their own methods write
//	marks.go      what is stored of a word beside its text
//	addresses.go  the lengths of the addresses within a leaf
//	places.go     the last zeros of a decimal, and patch.go the Go fields that keep them
//	version12.go  values for a cluster in which older nodes may remain
//	echo.go       whether a word is written again as it was read
//	leaf_types.go what the gate records of those, which no schema says
//	codec.go      a type with its earlier forms, and the choice among those
//	meaning.go    conversions that leave the fields of an earlier form
//	unmarked.go   the omitted zeros of cluster version 11
//	beside.go     the fields of a message, beside its JSON
//	digest.go     the fingerprint of a message
//
// # When a value equals its own decoding
//
// Whoever keeps a value in memory in place of reading it again must know where the two differ. They do only here:
//
//   - A field that is not stored (`store:"-"`) comes back zero, and Loaded runs.
//   - Pointers, slices and maps that share memory, with each other or with anything outside, come back as separate copies.
//     A slice loses its spare capacity.
//   - An empty slice, map or json.RawMessage under omitempty comes back nil.
//   - A time loses its monotonic reading and its zone's name and rules. It comes back in UTC if its offset is 0, or else in
//     the local zone if that has the offset, or else in a fixed zone.
//   - A word or a sealed type comes back as its unmarshaler makes it. That is equal by its method Equal, if it has one.
//     But an unset word stays unset, and so does a sealed type under omitempty or omitzero.
//
// A type that has only numbers, bools and strings, in structs and arrays, and no field that is left out, has none of these.
//
// Errors name types and fields, and never quote values.
package values
