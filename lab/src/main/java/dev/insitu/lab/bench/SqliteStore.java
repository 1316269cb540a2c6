package dev.insitu.lab.bench;

import dev.insitu.coordinator.alertlog.KeyValueStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The alert log's tables in SQLite, for a comparison on one thread. It commits only once in 500
 * batches and never syncs, both of which favor it.
 */
final class SqliteStore implements KeyValueStore, AutoCloseable {
  private final Connection db;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private long batches;

  SqliteStore(Path file) throws SQLException {
    db = DriverManager.getConnection("jdbc:sqlite:" + file + "?jdbc.get_generated_keys=false");
    try (Statement setup = db.createStatement()) {
      setup.execute("PRAGMA journal_mode = WAL");
      setup.execute("PRAGMA synchronous = OFF");
      setup.execute("PRAGMA cache_size = -131072");
      for (Table table : Table.values()) {
        setup.execute(
            "CREATE TABLE IF NOT EXISTS " + table + " (k BLOB PRIMARY KEY, v BLOB) WITHOUT ROWID");
      }
    }
    db.setAutoCommit(false);
  }

  private PreparedStatement bind(String sql, byte[]... values) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = db.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int i = 0; i < values.length; i++) {
      statement.setBytes(i + 1, values[i]);
    }
    return statement;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try (ResultSet rows = bind("SELECT v FROM " + table + " WHERE k = ?", key).executeQuery()) {
      return rows.next() ? rows.getBytes(1) : null;
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  @Override
  public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    String sql = "SELECT k, v FROM " + table + " WHERE k >= ? AND k < ? ORDER BY k";
    try (ResultSet rows = bind(sql, from, until).executeQuery()) {
      while (rows.next() && visitor.test(rows.getBytes(1), rows.getBytes(2))) {}
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  @Override
  public void write(Batch batch) {
    try {
      for (Write write : batch.writes()) {
        if (write instanceof Put put) {
          bind("REPLACE INTO " + put.table() + " VALUES (?, ?)", put.key(), put.value())
              .executeUpdate();
        } else if (write instanceof Delete delete) {
          bind("DELETE FROM " + delete.table() + " WHERE k = ?", delete.key()).executeUpdate();
        } else if (write instanceof DeleteRange range) {
          bind(
                  "DELETE FROM " + range.table() + " WHERE k >= ? AND k < ?",
                  range.from(),
                  range.until())
              .executeUpdate();
        }
      }
      if (++batches % 500 == 0) {
        db.commit();
      }
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  void saveSnapshot(Path file) throws SQLException {
    db.setAutoCommit(true);
    try (Statement backup = db.createStatement()) {
      backup.executeUpdate("backup to " + file);
    }
    db.setAutoCommit(false);
  }

  @Override
  public void close() throws SQLException {
    db.commit();
    db.close();
  }
}
