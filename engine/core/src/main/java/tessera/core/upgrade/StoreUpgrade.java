package tessera.core.upgrade;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.protocol.Event.Field;
import tessera.protocol.JobState;
import tessera.protocol.TableInfo;
import tessera.protocol.spi.Scheduler;

/**
 * Converts a metadata store of an earlier format, before a leader takes over what it holds. Each
 * job and table is one write, and the last write records that all is done. A leader that dies
 * before then has run no job, and the next one repeats every step. So no step changes what already
 * has the present form. Runs on the event loop.
 */
public final class StoreUpgrade {
  /** The identity of no output, so that a failed job is never resumed over one. */
  private static final String UNKNOWN_OUTPUT = "unknown";

  /** The entry of a version of a published table. */
  private record Table(TableInfo info, Map<String, byte[]> files) {}

  private StoreUpgrade() {}

  public static void run(Term term, Scheduler scheduler) {
    if (term.isConverted()) {
      return;
    }
    JobMetadata.inherited(term, scheduler).forEach(job -> term.convert(changesTo(job)));
    term.inheritedUnder("table-contents-", Table.class)
        .forEach(
            (key, old) -> term.convert(new Term.Changes().put(key, Table.class, convert(old))));
    term.finishConversion();
  }

  private static Table convert(Table old) {
    return new Table(
        Format8.withColumnsAmong(old.files, old.info), Format8.withoutColumns(old.files));
  }

  private static Term.Changes changesTo(JobMetadata job) {
    Term.Changes changes = new Term.Changes();
    if (job.context.get().isEmpty()) {
      // Format 5 has none. Either way --attach neither follows another job nor repeats this one.
      boolean done = job.ending.get().filter(end -> end.state() == JobState.DONE).isPresent();
      job.context.set(
          new JobMetadata.Context(
              /* hasRelativePaths= */ !done, UNKNOWN_OUTPUT, /* listsInput= */ false),
          changes);
    }
    String mostRoom = "most-room-" + job.id;
    job.term
        .inherited(mostRoom, JobMetadata.Owners.class)
        .ifPresent(
            old -> {
              job.mostRoom.set(new JobMetadata.MostRoom(old.members(), old.mostWorkers()), changes);
              changes.delete(mostRoom);
            });
    if (beganWithABackup(job)) {
      job.fromBackup.set(new JobMetadata.FromBackup(), changes);
    }
    if (job.isIrreplaceable()) {
      job.inputs.get().ifPresent(old -> job.inputs.set(Format8.convert(old), changes));
    } else {
      startAgain(job, changes);
    }
    return changes;
  }

  /**
   * Earlier formats have no entry for that. The first recovery gives it as its cause, and before
   * its first load the job still has the declarations of the one that served.
   */
  private static boolean beganWithABackup(JobMetadata job) {
    Optional<String> cause = Optional.of("it was restored from a backup");
    boolean served =
        job.inputs
            .get()
            .flatMap(JobMetadata.Inputs::origin)
            .map(origin -> origin.outline().handles().get("service"))
            .filter(services -> !services.isEmpty())
            .isPresent();
    return job.checkpoint.get().isPresent()
        && (served || job.events.last(event -> event.get("cause").equals(cause)).isPresent());
  }

  /**
   * A batch job's checkpoint depends on how its input was listed, parsed and cut, which changes
   * between releases. The job keeps the versions of the tables that it reads. One that has recorded
   * its publication needs neither input nor checkpoint, and goes on with its commit.
   */
  private static void startAgain(JobMetadata job, Term.Changes changes) {
    if (job.checkpoint.get().isPresent()
        && job.ending.get().isEmpty()
        && job.publication.get().isEmpty()) {
      String message = "Tessera was upgraded, so the job starts again from its input";
      job.events.add("checkpoint_lost", Field.of("message", message));
      job.events.flush(changes);
    }
    Stream.of(job.owners, job.inputs, job.checkpoint).forEach(entry -> entry.clear(changes));
    job.historyPages.retain(List.of(), changes);
    if (job.publication.get().isEmpty() && !job.listing.pages().isEmpty()) {
      job.listing.erase(changes);
    }
  }
}
