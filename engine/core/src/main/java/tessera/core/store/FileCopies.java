package tessera.core.store;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.store.Disks.Departure;
import tessera.core.store.Disks.Disk;
import tessera.core.store.Manifest.SavedFile;

/**
 * The copies of one file at one instant. Part of the snapshot that {@link Safety} judges. A count
 * is of the disks that must be lost to destroy the file, so stripes count for what they are worth.
 *
 * @param copies in the order of the file's holders
 */
record FileCopies(SavedFile file, List<Copy> copies, Shared shared) {
  /** What is known of one copy, from the worst to the best. */
  enum Presence {
    /** Its holder has looked for it, and not found it whole. */
    ABSENT,
    /** Its holder has looked for it and given no answer, or cannot read its disk. */
    UNANSWERED,
    /** Its holder is away, or has not found it since it started. */
    UNKNOWN,
    /** Its holder's process has found it. */
    FOUND,
    /** Its holder's process has written it, or has compared it with its checksums. */
    INTACT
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
    boolean is(Presence least) {
      return presence.compareTo(least) >= 0 && disk.departure() != Departure.RELEASED;
    }
  }

  /** The copies on some disks of which at least so much is known. */
  int count(Presence least, Predicate<Disk> disks) {
    return count(copy -> copy.is(least) && disks.test(copy.disk));
  }

  int count(Presence least) {
    return count(least, _ -> true);
  }

  /** Those that are worth trying to read. They guide a repair, and prove nothing. */
  int readable(Predicate<Disk> disks) {
    return count(Presence.UNKNOWN, disks.and(Disk::isLive));
  }

  /** The readable ones on disks that are not being drained. */
  int sound() {
    return readable(disk -> !disk.drained());
  }

  /** The readable ones that will be left once the workers that have given notice are gone too. */
  int remaining() {
    return readable(disk -> !disk.isLeaving());
  }

  /** Whether the file can be read after all workers have gone that have been allowed to. */
  boolean outlivesExits() {
    return file.isShared() || count(Presence.FOUND, disk -> !disk.mayExit()) > 0;
  }

  /** Whether the live holders should have enough to read the file, bad copies included. */
  boolean isWithinReach() {
    return count(copy -> copy.disk.isLive()) > 0;
  }

  /** Whether nothing can be read just now, so that no repair is possible. */
  boolean isLost() {
    return file.isShared() ? shared == Shared.MISSING : readable(_ -> true) == 0;
  }

  boolean isOnController() {
    return file.holders().stream().anyMatch(Holders::isController);
  }

  Stream<String> holdersWhere(Predicate<Copy> wanted) {
    return copies.stream().filter(wanted).map(Copy::holder);
  }

  int count(Predicate<Copy> counts) {
    return file.copiesAt(place -> counts.test(copies.get(place)));
  }
}
