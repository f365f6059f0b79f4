# A serializer hid a set from the gate

**Found by** an independent tester: `serializer_hides_a_set_from_the_gate`.

**How it showed.** A Python set with a serializer that sorts it became a list, and was rolled back. Both releases were admitted, and a route lost its order.

**Cause.** Python declares the schema for writing, in which the field is the serializer's list.

**Fix.** A list that a serializer writes for a set has `uniqueItems`.

**Test.** `test_no_release_reads_a_stored_value_as_another`, in Python.

**Cost.** None.
