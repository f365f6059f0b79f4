package journal

// Warm reads a byte of each part of memory that the actor's next turn begins with. The sum means nothing.
func (a *Actor) Warm() (sum byte) {
	if len(a.state.Data) > 0 {
		sum += a.state.Data[0] + a.state.Data[len(a.state.Data)/2] + a.state.Data[len(a.state.Data)-1]
	}
	if len(a.names.hashes) > 0 {
		sum += a.names.hashes[0]
	}
	return sum + a.address[0] + a.bars.searches
}
