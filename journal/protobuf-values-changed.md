# Protobuf values were changed or made missing in silence

**Found by** a tester (a model). A map's `uint32` key was saved as negative, and an enum of `google.type` as missing, so matches were missed.

**Cause.** Keys were printed as Java's signed numbers. A type that no file declares stood for an empty message, so the library filed the enum's value among the unknown fields.

**Fix.** Keys and values share one printer, and Google's common types come from their own library. Any value that the library files as unknown under a declared number now makes a dead letter, whatever its type.

**Cost.** A library of 2.7 MB.

**Test.** `TypedRecordsTest` draws schemas and values.
