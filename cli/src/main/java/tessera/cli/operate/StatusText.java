package tessera.cli.operate;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.cli.command.Json;
import tessera.cli.command.Numbers;
import tessera.protocol.Activity;
import tessera.protocol.Status;

/** A cluster's status for people. */
public final class StatusText {
  private static final int MOST_NAMED = 3;

  /** In a younger step, most workers have not yet had a heartbeat in which to speak of it. */
  private static final long LEAST_WAIT_MILLIS = 500;

  private StatusText() {}

  static String of(Status status) {
    StringJoiner text = new StringJoiner("\n\n");
    if (!StatusJson.dashboard(status).isEmpty()) {
      text.add("Dashboard: " + StatusJson.dashboard(status));
    }
    text.add(
        table(
            List.of("CONTROLLER", "ADDRESS", "PID", "ROLE", ""),
            status.controllers(),
            each ->
                List.of(
                    each.id(),
                    each.address(),
                    each.pid(),
                    each.leader() ? "leader" : "standby",
                    each.problem())));
    text.add(
        table(
            List.of(
                "WORKER", "ADDRESS", "PID", "RACK", "THREADS", "MEMORY", "FREE", "PARTITIONS", ""),
            status.workers(),
            each ->
                List.of(
                    each.member().name(),
                    each.member().address(),
                    each.pid(),
                    each.member().rack(),
                    each.member().threads(),
                    Numbers.bytes(each.processes().memoryBytes()),
                    Numbers.bytes(each.processes().freeBytes()),
                    each.partitions(),
                    remarks(each))));
    text.add(
        table(
            List.of("JOB", "STATE", "ROUND", "SAVED", ""),
            status.jobs(),
            each ->
                List.of(
                    each.name(),
                    Json.label(each.state()),
                    each.round(),
                    each.savedRound(),
                    holdUp(each))));
    return text.toString();
  }

  private static String remarks(Status.Worker worker) {
    String slow = worker.slow().isEmpty() ? "" : "has a slow " + worker.slow();
    return Stream.of(worker.excluded(), slow, worker.problem())
        .filter(remark -> !remark.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /** What holds a job up or stopped it, in one line; empty if nothing does. */
  public static String holdUp(Status.Job job) {
    StringJoiner reasons = new StringJoiner("; ");
    job.detail().lines().findFirst().ifPresent(reasons::add);
    List<Status.Waiting> awaited = job.waitingFor();
    if (!awaited.isEmpty() && awaited.getFirst().millis() >= LEAST_WAIT_MILLIS) {
      StringJoiner named = new StringJoiner(", ");
      awaited.stream()
          .limit(MOST_NAMED)
          .forEach(each -> named.add(each.worker() + " (" + describe(each.activity()) + ")"));
      String more =
          awaited.size() > MOST_NAMED ? " and " + (awaited.size() - MOST_NAMED) + " more" : "";
      reasons.add(
          "waiting "
              + Numbers.seconds(awaited.getFirst().millis() / 1000.0)
              + " for "
              + named
              + more);
    }
    return reasons.toString();
  }

  /** The phase, and the partitions that it is at. */
  public static String describe(Activity activity) {
    List<Integer> partitions = activity.partitions();
    return partitions.isEmpty()
        ? activity.phase()
        : partitions.stream()
            .map(String::valueOf)
            .collect(
                Collectors.joining(
                    " ",
                    activity.phase() + (partitions.size() == 1 ? ", partition " : ", partitions "),
                    ""));
  }

  /** Rows under headings, in aligned columns. */
  public static <T> String table(List<?> headings, List<T> items, Function<T, List<?>> cells) {
    List<List<?>> rows = new ArrayList<>();
    rows.add(headings);
    items.forEach(item -> rows.add(cells.apply(item)));
    int[] widths = new int[headings.size()];
    for (List<?> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).toString().length());
      }
    }
    StringJoiner lines = new StringJoiner("\n");
    for (List<?> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column).toString();
        line.append(cell).repeat(' ', widths[column] - cell.length() + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines.toString();
  }
}
