# One damaged bit in a beat set a sound disk aside

**How it showed.** Without keys, a relay flipped one bit of a lease packet and mended UDP's checksum. One disk of three was set aside, in three runs of three.

**Cause.** memberlist adds its CRC only if it can find the receiver by name. Beats are sent by address, and carry the sync number that replicas take for evidence.

**Fix.** The gossip transport adds memberlist's own checksum to every packet that lacks one. A field in the beat would have needed a new cluster version, and left
memberlist's acknowledgements unchecked. Nodes of version 12 check this one already, though they do not send it. It costs five bytes a packet.

**Test.** `TestADamagedBeatIsDropped` flips each bit of a beat in turn.
