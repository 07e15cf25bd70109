package tessera.core.store;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.store.Disks.Departure;
import tessera.core.store.Disks.Disk;
import tessera.core.store.Disks.State;
import tessera.core.store.Manifest.SavedFile;

/**
 * The copies of one file at one instant, and the ways to count them. Part of the snapshot that
 * {@link Safety} judges. Each count is of the disks that must be lost to destroy the file, so
 * stripes count for what they are worth.
 *
 * @param copies in the order of the file's holders
 */
record FileCopies(SavedFile file, List<Copy> copies, Shared shared) {
  /** What is known of one copy. */
  enum Presence {
    /** Its holder's process has written it, or has compared it with its checksums. */
    PRESENT,
    /** Its holder has looked for it, and not found it whole. */
    ABSENT,
    /** Its holder has looked for it, and given no answer. */
    UNANSWERED,
    /** Its holder is away, cannot read its disk, or has not looked since it started. */
    UNKNOWN
  }

  /** What is known of a file that is in shared storage, and so has no copies on disks. */
  enum Shared {
    NO,
    PRESENT,
    /** It belongs to another fork, which may delete it at any time. */
    FOREIGN,
    MISSING
  }

  /** One holder's copy, or its stripe. */
  record Copy(String holder, Disk disk, Presence presence) {
    boolean isBad() {
      return presence == Presence.ABSENT
          || presence == Presence.UNANSWERED
          || disk.state() == State.UNREADABLE
          || disk.departure() == Departure.RELEASED;
    }

    boolean isReadable() {
      return disk.isLive() && !isBad();
    }
  }

  /** Those that nothing speaks against. A silent worker's disk has not been lost. */
  int notBad() {
    return count(copy -> !copy.isBad());
  }

  /** The same, without the workers that have long been silent. */
  int held() {
    return count(copy -> !copy.isBad() && copy.disk.state() != State.LOST);
  }

  int readable() {
    return count(Copy::isReadable);
  }

  /** The readable ones on disks that are not being drained. */
  int sound() {
    return count(copy -> copy.isReadable() && !copy.disk.drained());
  }

  /** The same, without a controller's. */
  int soundOnWorkers() {
    return count(
        copy -> copy.isReadable() && !copy.disk.drained() && copy.disk.kind() == Disks.Kind.WORKER);
  }

  /** The readable ones that will be left once the workers that have given notice are gone too. */
  int remaining() {
    return count(copy -> copy.isReadable() && !copy.disk.isLeaving());
  }

  /** Whether the file can be read after all workers have gone that have been allowed to. */
  boolean outlivesExits() {
    return file.isShared() || count(copy -> copy.isReadable() && !copy.disk.mayExit()) > 0;
  }

  /** Whether the live holders should have enough to read the file, bad copies included. */
  boolean isWithinReach() {
    return count(copy -> copy.disk.isLive()) > 0;
  }

  /** Whether nothing can be read just now, so that no repair is possible. */
  boolean isLost() {
    return file.isShared() ? shared == Shared.MISSING : readable() == 0;
  }

  Stream<String> holdersWhere(Predicate<Copy> wanted) {
    return copies.stream().filter(wanted).map(Copy::holder);
  }

  int count(Predicate<Copy> counts) {
    return file.copiesAt(place -> counts.test(copies.get(place)));
  }
}
