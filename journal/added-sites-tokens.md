# A new site's tokens could not be revoked

## How it showed

A tester (a model) found it on real processes. After `site add` and the restart of one coordinator, the others neither listed nor revoked those tokens.

## Cause

Each coordinator knew only the deployment file that it had started with.

## Fix

Each tells the log which tokens its file has, and all list them. No node takes a token for that reason, so taking one out of the file still ends it.

## Cost

Feature level 12, and a row for each coordinator of about 100 bytes a token.

## Test

`DeploymentTokensTest`.
