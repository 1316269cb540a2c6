# A short fault of the temporary folder stopped a source for good

## How it showed

A tester (a model) found it on real processes. The folder was away when the first record in zstd came.

## Cause

The library is unpacked in a class initializer, which Java never runs again.

## Fix

`NativeCodecs` loads zstd and snappy before Kafka's client does, from the data folder, in a way that can be repeated. A connector's thread also outlives a `LinkageError`.

## Cost

None.

## Test

`NativeCodecsTest`.
