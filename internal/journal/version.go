package journal

// A replica that meets an entry which it does not understand must stop, or it
// would differ from the others. So each new kind of entry comes with a new cluster
// version, and no host writes one until the table says that every member speaks it.
const (
	// Baseline is the version whose formats this program writes whatever the table says.
	// No member can be older, since earlier programs speak another wire version.
	Baseline = 11

	// Version is the newest cluster version that this program speaks.
	Version = 11
)

// The gates of stamps and scopes.
const (
	MarksVersion        = 4
	answersVersion      = 5
	ShapesVersion       = 7
	ScopesVersion       = 7
	InquiriesVersion    = 7
	anyKindVersion      = 8
	FullStampsVersion   = 8
	DigestStampsVersion = 9
	DeletingVersion     = 8
	outlinesVersion     = 9
	DetailStampsVersion = 10
)

// speaks reports whether the cluster has reached a version.
func (s *Session) speaks(version uint32) bool {
	return s.ClusterVersion == nil || s.ClusterVersion() >= version
}
