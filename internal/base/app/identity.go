package app

// Identity says what a client's message means to its handler, however it was spelt.
type Identity struct {
	// Schema is the short id of the schema that the body was read with.
	Schema uint32
	// Digest is that of the value. It is zero if the value has parts that no digest covers.
	Digest [16]byte
	// Loose is another digest, which only a redelivery has and no receipt keeps. It takes a decimal or the like
	// for unset if it is written as an unset one is, since a client that has just gained the field sends that.
	Loose [16]byte
	// Interpreted says that the program's methods had a say in the value, or that a float may have rounded an integer.
	// Another release may make another value of the same body, though the schemas agree.
	Interpreted bool
	// Varies says that the value has a part which its own methods store, and nothing binds those to write the same bytes twice.
	// So an equal digest shows the same message, but another shows nothing.
	Varies bool
	// Misfit says that there is no value, since the body does not fit the schema.
	Misfit bool
}

// Known reports whether there is a digest.
func (i Identity) Known() bool { return i.Digest != [16]byte{} }
