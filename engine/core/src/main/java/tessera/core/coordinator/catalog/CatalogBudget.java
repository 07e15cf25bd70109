package tessera.core.coordinator.catalog;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.core.job.Publishing;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.Manifest;

/**
 * The {@link Catalog}'s share of the metadata store. The job whose result would exceed it is
 * refused, so that other jobs keep the rest.
 */
record CatalogBudget(Catalog catalog) {
  private static final long MAX_BYTES = 96 << 20;

  private static final long MAX_BYTES_WITH_RETIRED = 112 << 20;

  /** What a manifest takes for one segment, at most about. */
  private static final int SEGMENT_BYTES = 40;

  /** What a version's records take, given the files of its program and its parts' summaries. */
  static long bytesOf(
      Manifest manifest, Map<String, byte[]> files, Collection<List<byte[]>> summaries) {
    return SEGMENT_BYTES
            * manifest.chains().stream().mapToLong(chain -> chain.segments().size()).sum()
        + Stream.concat(files.values().stream(), summaries.stream().flatMap(List::stream))
            .mapToLong(bytes -> bytes.length)
            .sum();
  }

  /** Retired versions are then kept only for jobs, and not for clients. */
  boolean isExceeded() {
    return catalog.recordBytes() > MAX_BYTES_WITH_RETIRED;
  }

  /** A result that takes no more than those that it retires always has room. */
  Optional<String> refusal(JobMetadata job, List<Catalog.Staged> written) {
    long added = written.stream().mapToLong(staged -> growthBy(staged, job)).sum();
    long held = catalog.keptRecordBytes();
    return Optional.of(
            ("the controllers have no room for this job's result: it adds %.1f MiB to the %.1f MiB of metadata that tables and graphs take, of at most %d."
                    + " Most of that is files such as centroids, in each version of a table, and columns times partitions; lower --keep-versions, or drop tables or columns")
                .formatted(added / 0x1p20, held / 0x1p20, MAX_BYTES >> 20))
        .filter(_ -> added > 0 && held + added > MAX_BYTES);
  }

  private long growthBy(Catalog.Staged staged, JobMetadata job) {
    return switch (staged) {
      case StagedPieces pieces ->
          bytesOf(pieces.manifest(), Map.of(), pieces.written().summaries().values())
              - bytesOf(catalog.keptInputs.replacedBy(pieces).stream());
      case Catalog.StagedVersion table -> {
        KeptVersions before = catalog.intendedVersions(table.name());
        List<Long> left = before.published(0, Publishing.of(job.spec())).versions();
        yield bytesOf(table.manifest(), table.files(), List.of())
            - bytesOf(before.versions().stream().filter(number -> !left.contains(number)));
      }
    };
  }

  private long bytesOf(Stream<Long> versions) {
    return versions.mapToLong(number -> catalog.intendedVersion(number).recordBytes).sum();
  }
}
