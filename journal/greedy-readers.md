# What a token that may only read could do

It was found by the review of commit 6c9dd5b.

## How it showed

One `POST /v1/explain` froze a coordinator's API for minutes. Long polls whose clients hung up exhausted its heap. Questions about made-up keys of 8 KB delayed alerts by a minute on a line of 1 Mbit/s. Long polls with bodies made a change of rules get 429.

## Cause

Rules were compiled on the only HTTP thread. A poll stayed in memory until its wait was over, even without its connection. Every question about a key is sent on to the sites, and nothing limited their bytes. A GET's useless body was held in the memory for uploads while it waited.

## Fix

Explanations have one thread and a short queue of their own, and [compiling is bounded](rules-that-compile-large.md). `AlertReader` keeps as many reads open as there can be connections, and ends the oldest beyond that.
`KeyQuestionPacer` limits the bytes of questions about keys, whatever their length, and long keys give way first. The body of a GET is dropped.

## Test

`GreedyReaderTest` and `AlertReaderTest.pollsThatNobodyWaitsForDoNotPileUp`.

## Cost

Each of three coordinators answers about 430 questions a second about phone numbers. More wait for up to 2 s, and then get 429. The pacer does not count the events that a question pulls.
