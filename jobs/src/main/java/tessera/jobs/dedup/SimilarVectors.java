package tessera.jobs.dedup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.Mailbox;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.jobs.kmeans.CosineCells;
import tessera.jobs.kmeans.NearPairs;

/**
 * Finds the pairs of vectors whose cosine is high enough, as SemDeDup does (Abbas and others,
 * 2023). Each vector is sent to its {@link CosineCells}, in the width that it has in the files. A
 * cell then compares those that are at home in it with each other, and with its visitors.
 */
final class SimilarVectors implements Duplicates {
  private static final int LONGS_PER_PIECE = 16;

  /** A cell that has more at home takes them a block at a time. */
  private static final int BLOCK_ELEMENTS = 2 << 20;

  /** What the objects of one vector in a block take, counted in elements. */
  private static final int VECTOR_OVERHEAD = 32;

  private final double similarity;
  private final CosineCells cells;
  private final BuiltGraph pairs;
  private final ByteMail ids;
  private final ByteMail homes;
  private final ByteMail visits;
  private final Kernel<Integer> send;
  private final Kernel<Codec.Nothing> compare;

  SimilarVectors(Tables tables, Options options, Output output) {
    similarity = options.number("--similarity", 0.1, 1, 0.95);
    cells = new CosineCells(tables, options, output, similarity);
    pairs = Duplicates.declarePairs(tables);
    ids = ByteMail.declare(tables, "ids", BY_READER, 3);
    homes = ByteMail.declare(tables, "homes", Partitioner.hash(), LONGS_PER_PIECE);
    visits = ByteMail.declare(tables, "visits", Partitioner.hash(), LONGS_PER_PIECE);
    send = tables.kernel("send-vectors", Codec.INT, this::send);
    compare = tables.kernel("compare", this::compare);
  }

  @Override
  public ByteMail ids() {
    return ids;
  }

  @Override
  public BuiltGraph pairs() {
    return pairs;
  }

  @Override
  public void find(Controller controller) {
    for (int part = 0, parts = cells.train(controller); part < parts; part++) {
      controller.round(send, part);
    }
    controller.round(compare);
    pairs.build(controller);
  }

  @Override
  public Output.Lines writeId(Partition partition, Output.Lines lines, byte[] id) {
    return partition.of(cells.points).writeId(lines, id);
  }

  private void send(Partition partition, int part) {
    long[] next = {Duplicates.firstNumberOf(partition) + (long) part * CosineCells.PART_SIZE};
    cells.stream(
        partition,
        part,
        (batch, number, own, count) -> {
          long document = next[0]++;
          ids.send(partition, document, document, batch.idOf(number));
          byte[] vector = batch.pack(number);
          for (int at = 0; at < count; at++) {
            (at == 0 ? homes : visits).send(partition, own[at], document, vector);
          }
        });
  }

  private void compare(Partition partition) {
    Mailbox.Reader members = partition.of(homes.mailbox()).read();
    Mailbox.Reader atHome = partition.of(homes.mailbox()).read();
    Mailbox.Reader visiting = partition.of(visits.mailbox()).read();
    while (members.nextKey()) {
      long cell = members.key();
      new Block(partition, members).compare(cell, atHome, visiting);
      for (Block block = new Block(partition, members);
          !block.documents.isEmpty();
          block = new Block(partition, members)) {
        block.compare(
            cell, partition.of(homes.mailbox()).read(), partition.of(visits.mailbox()).read());
      }
    }
    partition.clear(homes.mailbox());
    partition.clear(visits.mailbox());
  }

  /** Different vectors that are at home in one cell. One stands for all that equal it. */
  private final class Block {
    private final Points.View points;
    private final BuiltGraph.Builder similar;
    private final List<Long> documents = new ArrayList<>();
    private final List<float[]> vectors = new ArrayList<>();

    /** Takes the reader's next ones, if its cell has any left. */
    Block(Partition partition, Mailbox.Reader members) {
      points = partition.of(cells.points);
      similar = pairs.builder(partition);
      int capacity = Math.max(1, BLOCK_ELEMENTS / (points.dimensions() + VECTOR_OVERHEAD));
      Set<ByteBuffer> seen = new HashSet<>();
      while (documents.size() < capacity && members.nextMessage()) {
        long document = members.get(0);
        byte[] packed = homes.read(members);
        if (seen.add(ByteBuffer.wrap(packed))) {
          documents.add(document);
          vectors.add(new float[points.dimensions()]);
          points.unpack(packed, vectors.getLast());
        }
      }
    }

    void compare(long cell, Mailbox.Reader atHome, Mailbox.Reader visiting) {
      NearPairs near =
          new NearPairs(
              vectors,
              similarity,
              (document, member) -> {
                if (!document.equals(documents.get(member))) {
                  similar.addEdge(document, documents.get(member));
                }
              });
      add(cell, homes, atHome, near);
      add(cell, visits, visiting, near);
      near.flush();
    }

    private void add(long cell, ByteMail mail, Mailbox.Reader reader, NearPairs near) {
      float[] vector = new float[points.dimensions()];
      for (boolean any = reader.seek(cell); any && reader.nextMessage(); ) {
        long document = reader.get(0);
        points.unpack(mail.read(reader), vector);
        near.add(document, vector);
      }
    }
  }
}
