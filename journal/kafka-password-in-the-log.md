# A slip in the quotes put a Kafka password into the log

## How it showed

Two testers (models) each put a `sasl.jaas.config` with a quotation mark too many or too few. The connector failed, and logged the password or most of it.

## Cause

Kafka's parser quotes the word at which it fails, and a connector logs its deepest error. The `Redactor` can't help, since after such a slip nothing says which word is the secret.

## Fix

`JaasCheck` runs Kafka's own parser before any client does, and replaces its error with a fixed text. A put is refused with that text, and a connector from a file or from 0.8.0 fails with it.
The `Redactor` now also knows Kafka's passwords of eight characters or more, in case another system repeats one.

The same mistake was in our own reader of settings: Jackson's error quoted a token that lacked its quotation marks. It is cut before that.

## Cost

The error no longer says which word is wrong.

## Test

`KafkaClientsTest.noWordOfAMistakenLoginIsQuoted`, `NodeConfigTest.kafkasPasswordsAreSecrets` and `aSecretThatLacksItsQuotationMarksIsNotQuoted`, and a case of `ClusterConnectorsTest.mistakesAreRefused`.
