package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.rules.Event;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Row;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An event's values, with the answers of its lists in the hidden columns. Each is looked up when it
 * is first read, so a rule pays for no other rule's list. Only the site's thread may read them.
 */
final class AnsweringValues extends AbstractList<Value> implements RandomAccess {
  private final Function<String, Contents> lists;
  private final RecentRows recent;
  private final List<Schema.Column> columns;

  private final Event event;
  private @Nullable Value @Nullable [] answers;

  AnsweringValues(Function<String, Contents> lists, RecentRows recent, Schema stream, Event event) {
    this.recent = recent;
    this.lists = lists;
    this.columns = stream.columns();

    this.event = event;
  }

  @Override
  public Value get(int position) {
    ListTest test = columns.get(position).test();
    if (test == null) {
      return event.values().get(position);
    }
    answers = answers == null ? new Value[columns.size()] : answers;
    Value answer = answers[position];
    if (answer == null) {
      answer =
          answer(
              test,
              lists.apply(test.list()),
              recent,
              test.inner().isEmpty() ? event : new Event(event.time(), event.site(), this));
      answers[position] = answer;
    }
    return answer;
  }

  static Value answer(ListTest test, Contents contents, RecentRows recent, Row event) {
    TableSchema table = test.table();
    if (table == null) {
      return test.answer(event, text -> contents.find(text, test.prefix()) != null);
    }
    return test.lookUp(
        event,
        key -> {
          Change row = contents.find(key, test.prefix(), recent);
          return row == null ? Value.ABSENT : TableRows.valueOf(row, table, test.field());
        });
  }

  @Override
  public int size() {
    return columns.size();
  }
}
