# Winning back time for an alert

## The problem
With one fault and round trips of 150 ms, [the budget](../docs/timing.md) leaves 150 ms. We wanted 400 ms more, and did not get them.

## What was measured
`SlackTest` pauses a node at 25 moments of one alert's way, in the simulator. We ran it with other constants. These are the slowest alerts, in ms:

| | no fault | an owner | its location | a site's leader | another site | the log's leader | added bytes per 1,000 events |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **as it is** | 933 | 1,592 | 1,753 | 1,753 | 1,513 | 1,827 | |
| heartbeats of 50 ms, and a session of 250 | 933 | 1,492 | 1,703 | 1,703 | 1,433 | 1,777 | about 1 |
| a beat of 250 ms | 753 | 1,392 | 1,578 | 1,503 | 1,263 | 1,652 | about 19 |
| both | 703 | 1,242 | 1,528 | 1,393 | 1,183 | 1,602 | about 20 |

The bytes are computed for the full size. With each moment 5 ms earlier, an owner's worst was 1,752 ms, so the grid can miss a peak.

## Why we kept the constants
We had expected waste, such as retries that wait for a timer. A trace of the worst takeover had almost none: after the 470 ms of detection, it is round trips with 20 to 30 ms between them.
We had also expected the two changes to add up to 400 ms. They gave 225, because the log's election then takes longest.

A shorter session takes more pauses for deaths. Collections at the full size already took up to 166 ms, and a needless takeover makes alerts late by itself.
A shorter beat adds about half to a calm day's bytes, and both logs hold numbers of beats.

## What is left to try
- Elect the log's leader sooner, and in the location that is next in line.
- Push a heavy event before its beat closes, so that the pulls overlap the wait. That is a round trip on every path, but sites index only closed events.
- Let the standby ask for the last mentions when it first suspects the active team, 150 ms before it takes over.
