package tessera.core.output;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.api.Partitioner;
import tessera.core.spi.FileStore;

/**
 * Admits one job at a time to an output directory. Methods block.
 *
 * <p>A job numbers its claim above all that it sees, makes it, and lists the directory again. If
 * another has appeared meanwhile, it withdraws and starts over. So of any two claims that stand,
 * the higher was made later, and its job will find the lower when it publishes. That needs nothing
 * of the store but that a listing shows what was made before it.
 *
 * <p>A job is refused while another claim's {@link Lease} is being renewed. Taking a live job for
 * dead costs that job its work at worst, since {@link OutputDirectory} does not rely on leases.
 */
public record Claims(FileStore files, Known known, Consumer<Duration> sleep) {
  private static final Logger LOG = LoggerFactory.getLogger(Claims.class);

  /** A claim's number is a generation, and then this many bits that are unique to the attempt. */
  private static final int UNIQUE_BITS = 48;

  private static final long LAST_GENERATION = -1L >>> UNIQUE_BITS;
  private static final Duration POLL = Duration.ofMillis(250);
  private static final int MAX_BACKOFF_MILLIS = 500;
  private static final int MAX_ATTEMPTS = 8;

  /**
   * The claims of this cluster's own jobs, whose leases need no watching.
   *
   * @param running each with its job's name
   * @param committing those of the stopped whose publication is recorded, and must be finished
   */
  public record Known(Map<Long, String> running, List<Long> stopped, List<Long> committing) {
    public Known(Map<Long, String> running, List<Long> stopped) {
      this(running, stopped, List.of());
    }
  }

  /** An output directory's entries: the numbers of its claims, and all else. */
  record Listing(List<Long> claims, List<FileStore.Entry> content) {
    static Listing of(FileStore files, String location) throws IOException {
      Listing listing = new Listing(new ArrayList<>(), new ArrayList<>());
      for (FileStore.Entry entry : files.list(location)) {
        OutputDirectory.claimOf(files, entry)
            .ifPresentOrElse(listing.claims::add, () -> listing.content.add(entry));
      }
      return listing;
    }
  }

  /**
   * Claims an output and returns the claim's number, or throws {@link BadInputException}. First it
   * finishes any commit there that was interrupted.
   *
   * @param seed differs between any two calls, on any cluster
   * @param announce is given each staging directory before it is made
   */
  public long acquire(
      String location, boolean overwrite, String job, long seed, Consumer<String> announce)
      throws IOException {
    refuseFile(location);
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Listing present = Listing.of(files, location);
      boolean interrupted =
          present.claims.stream().anyMatch(known.committing::contains)
              || (!present.claims.isEmpty() && OutputFiles.markerOf(files, location).isEmpty());
      if (interrupted) {
        refuseRunning(location, present.claims);
        for (long other : present.claims) {
          new OutputDirectory(files, location, other)
              .finishInterruptedCommit(known.committing.contains(other));
        }
        Listing after = Listing.of(files, location);
        if (!present.claims.containsAll(after.claims)) {
          continue;
        }
        present = after;
      }
      OutputFiles.requireReplaceable(files, location, overwrite, present.content);
      List<Long> earlier = present.claims;
      if (!interrupted) {
        refuseRunning(location, earlier);
      }
      long unique = Partitioner.mix(seed + attempt) >>> (Long.SIZE - UNIQUE_BITS);
      long claim = nextGeneration(location, earlier) << UNIQUE_BITS | unique;
      OutputDirectory output = new OutputDirectory(files, location, claim);
      announce.accept(output.staging());
      output.create(job);
      present = Listing.of(files, location);
      boolean contested =
          present.claims.stream().anyMatch(each -> each != claim && !earlier.contains(each));
      List<FileStore.Entry> content = present.content;
      boolean filled = !overwrite && !content.isEmpty();
      if (!contested && !filled && output.isClaimed()) {
        if (overwrite) {
          refuseUnsafeStore(output, content);
          OldFiles.record(output, content);
        }
        return claim;
      }
      files.delete(output.staging());
      sleep.accept(Duration.ofMillis(unique % MAX_BACKOFF_MILLIS));
    }
    throw inUse("another job", location);
  }

  private void refuseUnsafeStore(OutputDirectory output, List<FileStore.Entry> old)
      throws IOException {
    Optional<String> why =
        old.isEmpty() ? Optional.empty() : files.whyDiscardIsUnsafe(output.bin());
    if (why.isPresent()) {
      files.delete(output.staging());
      throw new BadInputException(
          "%s cannot be overwritten: %s, so a delete that comes late could remove a later output. Remove the old output yourself, or choose another --output"
              .formatted(output.location(), why.get()));
    }
  }

  /** Refuses an output that {@link #acquire} would refuse for what it holds. Changes nothing. */
  public void checkUsable(String location, boolean overwrite) throws IOException {
    refuseFile(location);
    OutputFiles.requireReplaceable(files, location, overwrite, Listing.of(files, location).content);
  }

  private void refuseFile(String location) throws IOException {
    if (files.describe(location).filter(entry -> !entry.directory()).isPresent()) {
      throw new BadInputException(location + " is a file; --output needs a directory");
    }
  }

  /** Refuses to go on with a stopped job's claim while another job is writing there. */
  public void reacquire(String location) throws IOException {
    refuseRunning(location, Listing.of(files, location).claims);
  }

  /** Returns once each claim is gone, has a stopped job, or has let its lease expire. */
  private void refuseRunning(String location, List<Long> claims) throws IOException {
    Map<String, List<String>> leases = new TreeMap<>();
    for (long claim : claims) {
      String running = known.running.get(claim);
      if (running != null) {
        throw inUse(running, location);
      }
      if (!known.stopped.contains(claim)) {
        String staging = new OutputDirectory(files, location, claim).staging();
        LOG.info("waiting up to {} s for a lease renewal in {}", Lease.TERM.toSeconds(), staging);
        leases.put(staging, Lease.renewalsAmong(files.list(staging)));
      }
    }
    for (long poll = 0; poll < Lease.TERM.dividedBy(POLL) && !leases.isEmpty(); poll++) {
      sleep.accept(POLL);
      for (Map.Entry<String, List<String>> lease : List.copyOf(leases.entrySet())) {
        List<FileStore.Entry> staged = files.list(lease.getKey());
        if (!lease.getValue().containsAll(Lease.renewalsAmong(staged))) {
          throw inUse(OutputDirectory.owner(staged).orElse("another job"), location);
        }
        if (staged.isEmpty()) {
          leases.remove(lease.getKey());
        }
      }
    }
  }

  /** Whether the directory had other claims when this one was made. */
  static boolean followsOthers(long claim) {
    return claim >>> UNIQUE_BITS > 1;
  }

  private static long nextGeneration(String location, List<Long> claims) {
    long highest = claims.stream().mapToLong(claim -> claim >>> UNIQUE_BITS).max().orElse(0);
    if (highest == LAST_GENERATION) {
      throw new BadInputException(
          "remove the _staging directories that stopped jobs have left in " + location);
    }
    return highest + 1;
  }

  private static BadInputException inUse(String job, String location) {
    return new BadInputException(
        job
            + " is writing to "
            + location
            + "; wait for it, cancel it, or choose another --output");
  }
}
