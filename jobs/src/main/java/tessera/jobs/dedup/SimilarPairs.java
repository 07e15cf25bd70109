package tessera.jobs.dedup;

import java.util.Arrays;
import java.util.List;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.Mailbox;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;

/**
 * Finds the pairs of similar documents in three rounds, by locality-sensitive hashing. Documents
 * that agree in a whole <em>band</em> of their {@link MinHash} meet in a <em>bucket</em>, which
 * proposes pairs. One of each pair then sends its signature to the other, which compares the two.
 * Which pairs are compared depends only on the texts, and not on the documents' numbers.
 */
final class SimilarPairs {
  /** So many different texts of a bucket are all compared with each other. */
  private static final int ALL_PAIRS = 8;

  /** Each further one is compared with so many before it, in an order that differs by band. */
  private static final int NEIGHBOURS = 2;

  /** A bucket's key ends in the number of its band. */
  private static final long BAND_BITS = MinHash.HASHES - 1;

  final BuiltGraph pairs;
  private final double similarity;
  private final int bandLength;

  /** To a bucket: a hash of all of a document's minima, and its number. */
  private final Mailbox buckets;

  /** To a document: its own signature. */
  private final Mailbox signatures;

  /** To a document: the number of another. */
  private final Mailbox proposals;

  /** To a document: the number and the signature of another. */
  private final Mailbox offers;

  private final List<Kernel<Codec.Nothing>> rounds;

  SimilarPairs(Tables tables, Keys documents, double similarity) {
    this.similarity = similarity;
    bandLength = MinHash.bandLength(similarity);
    pairs = Duplicates.declarePairs(tables);
    buckets = tables.mailbox("buckets", Partitioner.hash(), 2);
    signatures = tables.mailbox("signatures", documents, MinHash.SIGNATURE_LONGS, Lifetime.JOB);
    proposals = tables.mailbox("proposals", documents, 1);
    offers = tables.mailbox("offers", documents, 1 + MinHash.SIGNATURE_LONGS);
    rounds =
        List.of(
            tables.kernel("propose", this::propose),
            tables.kernel("offer", this::offer),
            tables.kernel("compare", this::compare));
  }

  /** Enters a document, in the round before {@link #find}. */
  void add(Partition partition, long document, MinHash minima) {
    partition.of(signatures).send(document, minima.signature());
    long whole = minima.hash(0, MinHash.HASHES);
    Mailbox.View all = partition.of(buckets);
    for (int band = 0; band < MinHash.HASHES / bandLength; band++) {
      long hash = minima.hash(band * bandLength, (band + 1) * bandLength);
      all.send((hash & ~BAND_BITS) | band, Partitioner.mix(whole + band), document);
    }
  }

  /** Builds the graph of {@link #pairs}. */
  void find(Controller controller) {
    rounds.forEach(controller::round);
    pairs.build(controller);
  }

  private void propose(Partition partition) {
    BuiltGraph.Builder equal = pairs.builder(partition);
    Mailbox.View proposed = partition.of(proposals);
    long[] recent = new long[ALL_PAIRS];
    for (Mailbox.Reader bucket = partition.of(buckets).read(); bucket.nextKey(); ) {
      long lastHash = 0;
      for (long seen = 0; bucket.nextMessage(); ) {
        long document = bucket.get(1);
        if (seen == 0 || bucket.get(0) != lastHash) {
          for (long i = seen < ALL_PAIRS ? 0 : seen - NEIGHBOURS; i < seen; i++) {
            long other = recent[(int) (i % ALL_PAIRS)];
            proposed.send(Math.min(document, other), Math.max(document, other));
          }
          recent[(int) (seen++ % ALL_PAIRS)] = document;
          lastHash = bucket.get(0);
        } else if ((bucket.key() & BAND_BITS) == 0) {
          // It meets its equal in every band, and that one is compared in its place.
          equal.addEdge(recent[(int) ((seen - 1) % ALL_PAIRS)], document);
        }
      }
    }
  }

  private void offer(Partition partition) {
    Mailbox.Reader own = partition.of(signatures).read();
    long[] offer = new long[offers.width()];
    for (Mailbox.Reader others = partition.of(proposals).read(); others.nextKey(); ) {
      offer[0] = others.key();
      readSignature(own, others.key(), offer, 1);
      for (long last = others.key(); others.nextMessage(); last = others.get(0)) {
        if (others.get(0) != last) {
          partition.of(offers).send(others.get(0), offer);
        }
      }
    }
  }

  private void compare(Partition partition) {
    BuiltGraph.Builder similar = pairs.builder(partition);
    Mailbox.Reader own = partition.of(signatures).read();
    long[] one = new long[MinHash.SIGNATURE_LONGS];
    long[] other = new long[one.length];
    Mailbox.Reader offered = partition.of(offers).read();
    while (offered.nextKey()) {
      readSignature(own, offered.key(), one, 0);
      while (offered.nextMessage()) {
        Arrays.setAll(other, i -> offered.get(1 + i));
        if (MinHash.similarity(one, other) >= similarity) {
          similar.addEdge(offered.key(), offered.get(0));
        }
      }
    }
    partition.clear(signatures);
  }

  private static void readSignature(Mailbox.Reader own, long document, long[] into, int at) {
    own.seek(document);
    own.nextMessage();
    for (int i = 0; i < MinHash.SIGNATURE_LONGS; i++) {
      into[at + i] = own.get(i);
    }
  }
}
