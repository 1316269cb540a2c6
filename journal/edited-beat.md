# An edited `beatMs` left a site down, even once it was put back

## How it showed

An independent tester of the operator's tools changed `beatMs`, which the documents forbid, and restarted all nodes. With a shorter beat the site said that its disks had lost events, and went on saying so after the setting was put back.
With a longer one its members crashed.

## Cause

The logs and the messages count time in beats, and nothing recorded how long a beat was.

## Fix

Each data folder records its `beatMs`, and a node with another one stops before it opens its log. The beat is also part of the fingerprint with which every link and every connection of a log begins.

## Test

`NodeTest.aNodeDoesNotStartOnItsDiskWithAnotherBeat`, and `MutualTlsTest.norDoesOneWithAnotherBeat` for the logs. The links' check of the beat has no test of its own.

## Cost

One more small file in each data folder.
