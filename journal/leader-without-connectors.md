# A leader without connectors stopped them under a green status

## How it showed

A tester (a model) suspected it from reading.

## Cause

Only the leader runs connectors and reports their lag, and it knows only its own file.

## Fix

Each node's answer to `status` names its connectors, and the collector compares those of a group.

## Cost

`insitu status` exits with 3 while a connector is being added to one node after another.

## Test

`HealthCollectorTest.aNodeThatLacksAConnectorOfItsGroupNeedsAttention`.
