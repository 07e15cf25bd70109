package tessera.interop;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Another implementation of Parquet, to check ours against. */
final class DuckDb {
  private DuckDb() {}

  /** Runs a statement, and returns the first column of its rows, if it has any. */
  static List<String> run(String sql, Object... values) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = database.createStatement()) {
      if (statement.execute(sql.formatted(values))) {
        for (ResultSet result = statement.getResultSet(); result.next(); ) {
          rows.add(result.getString(1));
        }
      }
    }
    return rows;
  }
}
