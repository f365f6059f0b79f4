package journal

// A replica that meets an entry which it does not understand must stop, or it
// would differ from the others. So each new kind of entry comes with a new cluster
// version, and no host writes one until the table says that every member speaks it:
// see [Config.ClusterVersion].
const (
	// Baseline is the version whose formats this program writes whatever the table says.
	// No member can be older: a cluster below it is upgraded by a stop of all nodes.
	Baseline = 12

	// Version is the newest cluster version that this program speaks.
	Version = 14
)

// mayWrite reports whether every member understands what a version has brought.
func (s *tenure) mayWrite(version uint32) bool {
	return s.ClusterVersion == nil || s.ClusterVersion() >= version
}
