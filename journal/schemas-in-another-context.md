# A schema in another context of the registry made dead letters

It was found by reading, and no real registry has been tried.

Confluent's registry looks beyond its default context only if the question names a subject, as its own consumers' questions do. Ours named none, so it would have denied such a schema.

A denied id is now asked for again under `TOPIC-value`. Always naming that subject would save a request, but producers may register under other subjects, and not every registry need then find the id.
The cost is a second request for each denied id. `SchemaRegistryTest.aSchemaInAnotherContextIsFoundByTheTopicsSubject` shows it.
