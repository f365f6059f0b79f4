package api

import (
	"crypto/sha256"
	"encoding/base64"
)

// HeaderRetries names the id under which a send's event was first sent, and refused. In a batch that is the field
// "retries". The event is then applied once, whether by this send, by another retry, by a redo, or by its first id.
const HeaderRetries = "Keelhaul-Retries"

// RetriesVersion is the first cluster version in which every host heeds [HeaderRetries].
const RetriesVersion = 14

// RetryPrefix begins every [RetryID].
const RetryPrefix = "retry/"

// RetryID is the id that a dead letter has for the retry of a refused one. Letters and receipts keep it, so it must never change.
func RetryID(refused string) string {
	digest := sha256.Sum256([]byte(refused))
	return RetryPrefix + base64.RawURLEncoding.EncodeToString(digest[:16])
}
