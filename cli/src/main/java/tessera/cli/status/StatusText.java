package tessera.cli.status;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.cli.command.Json;
import tessera.cli.command.Numbers;
import tessera.protocol.Activity;
import tessera.protocol.Event;
import tessera.protocol.Status;

/** A cluster's status for people. */
public final class StatusText {

  /** In a younger step, most workers have not yet had a heartbeat in which to speak of it. */
  private static final long LEAST_WAIT_MILLIS = 500;

  private static final String WORKER_HEADINGS =
      "WORKER,ADDRESS,PID,RACK,THREADS,MEMORY,FREE,PARTITIONS,";

  private StatusText() {}

  public static String of(Status status) {
    StringJoiner text = new StringJoiner("\n\n");
    if (!StatusJson.dashboard(status).isEmpty()) {
      text.add("Dashboard: " + StatusJson.dashboard(status));
    }
    text.add(table("CONTROLLER,ADDRESS,PID,ROLE,", status.controllers(), StatusText::cells));
    if (!status.lostControllers().isEmpty()) {
      text.add("Not answering: " + String.join(", ", status.lostControllers()) + ".");
    }
    status.survivesLostDisks().map(StatusText::durability).ifPresent(text::add);
    text.add(table(WORKER_HEADINGS, status.workers(), StatusText::cells));
    if (status.saved().stream()
        .anyMatch(each -> each.lostFiles() > 0 || each.inStore() != Status.InStore.NO_STORE)) {
      text.add(table("SAVED,FILES,LOST,SURVIVES,IN STORE,", status.saved(), StatusText::cells));
    }
    return text.add(
            table("JOB,STATE,ROUND,SAVED,OWNER,PRIORITY,", status.jobs(), StatusText::cells))
        .toString();
  }

  /** The jobs whose last round found a worker short of room. */
  public static List<String> shortages(Status status) {
    List<String> warnings = new ArrayList<>();
    for (Status.Job job : status.jobs()) {
      for (Status.EventCount events : job.events()) {
        if (events.last().kind().equals("round") && !job.state().stopped()) {
          events
              .last()
              .get(Event.FULL)
              .ifPresent(why -> warnings.add(job.name() + " is full: " + why));
          events
              .last()
              .get(Event.NEARLY_FULL)
              .ifPresent(why -> warnings.add(job.name() + " is nearly full: " + why));
        }
      }
    }
    return warnings;
  }

  private static String durability(int lostDisks) {
    return switch (lostDisks) {
      case 0 -> "The cluster's records would not survive the loss of a controller's disk.";
      case 1 -> "The cluster's records survive the loss of one controller's disk, but not of two.";
      default -> "The cluster's records survive the loss of any two controllers' disks.";
    };
  }

  private static List<?> cells(Status.ControllerInfo controller) {
    String role = controller.leader() ? "leader" : "standby";
    return List.of(
        controller.id(), controller.address(), controller.pid(), role, controller.problem());
  }

  private static List<?> cells(Status.Worker worker) {
    return List.of(
        worker.member().name(),
        worker.member().address(),
        worker.pid(),
        worker.member().rack(),
        worker.member().threads(),
        Numbers.bytes(worker.processes().memoryBytes()),
        Numbers.bytes(worker.processes().freeBytes()),
        worker.partitions(),
        remarks(worker));
  }

  private static List<?> cells(Status.Saved saved) {
    String survives =
        saved
            .survivesLostDisks()
            .map(disks -> disks + (disks == 1 ? " lost disk" : " lost disks"))
            .orElse("");
    String inStore = Json.label(saved.inStore()).replace('_', ' ');
    return List.of(
        saved.owner(), saved.files(), saved.lostFiles(), survives, inStore, saved.problem());
  }

  private static List<?> cells(Status.Job job) {
    String owner = job.owner().isEmpty() ? "-" : job.owner();
    return List.of(
        job.name(),
        Json.label(job.state()),
        job.round(),
        job.savedRound(),
        owner,
        job.priority(),
        holdUp(job));
  }

  /** For the end of a line about a table or a graph. */
  public static String ownedBy(String owner) {
    return owner.isEmpty() ? "" : ", owned by " + owner;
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
      List<String> named =
          awaited.stream()
              .map(each -> each.worker() + " (" + describe(each.activity()) + ")")
              .toList();
      String time = Numbers.seconds(awaited.getFirst().millis() / 1000.0);
      reasons.add("waiting " + time + " for " + Numbers.firstFew(named));
    }
    return reasons.toString();
  }

  /** The phase, and the partitions that it is at. */
  public static String describe(Activity activity) {
    List<String> partitions = activity.partitions().stream().map(String::valueOf).toList();
    String label = partitions.size() == 1 ? ", partition " : ", partitions ";
    return activity.phase() + (partitions.isEmpty() ? "" : label + String.join(" ", partitions));
  }

  /** Rows under comma-separated headings, in aligned columns. */
  public static <T> String table(String headings, List<T> items, Function<T, List<?>> cells) {
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of(headings.split(",", -1)));
    items.forEach(item -> rows.add(cells.apply(item)));
    StringBuilder layout = new StringBuilder();
    for (int column = 0; column < rows.getFirst().size(); column++) {
      int width = 0;
      for (List<?> row : rows) {
        width = Math.max(width, row.get(column).toString().length());
      }
      layout.append("%-").append(width + 2).append('s');
    }
    return rows.stream()
        .map(row -> layout.toString().formatted(row.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }
}
