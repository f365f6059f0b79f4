# A folder that hung blocked the next archive

**Found by** an independent tester, as `hung_folder_blocks_the_next_archive`. A sound new place never got a record.

**Cause.** A folder's requests ignored their contexts, and held the recorder and the shippers.

**Fix.** Each runs in a goroutine that its caller may leave. A write whose caller has left gets no name.

**Test.** `TestARequestToAFolderThatHangsEndsWithItsContext`.

**Cost.** A folder that hangs holds up to 64 threads.
