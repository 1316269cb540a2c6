# Valid Avro and Protobuf records were dead letters

**Found by** a tester (a model). So was every record with a map as a registry writes it, with no entry in an optional map, or under a namespace with a hyphen.

**Cause.** The option `map_entry` was dropped, `{}` is no missing value, and Avro's parser checks names unless it is told not to.

**Fix.** Each is undone. An Avro `uuid` on `fixed(16)`, which was saved as Base64, is now its usual text.

**Test.** `TypedRecordsTest`. `SchemaRegistryTest` had expected `{}` for a map that was not sent, which was the bug, and now expects no field.
