# A crafted key let a torn write of the manifest pass its checksum

`torn_manifest_passes`

**How it showed.** [91](../../decisions/91-a-log-that-users-cannot-forge.md) had foreseen it. A table's last key is made of multiples of the CRC's
polynomial, and a power cut leaves one sector of it blank in the manifest. The store then opens with a wrong bound for that table, and
the row is not found.

**Cause.** The manifest holds keys that users chose, under a mere CRC.

**Fix.** An addition reaches the manifest only once it is fsynced in [a copy with a SHA-256](../replication/bug-manifest-forfeits-disk.md), and the copy is read first.

**Test.** `TestTornManifestCannotBeMadeToPassItsChecksum`. It writes the key to the store directly; we did not try to get one through the API.

**Cost.** That of the copy.
