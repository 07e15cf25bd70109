package tessera.jobs.dedup;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Mailbox;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Tables;
import tessera.graph.GraphInput;
import tessera.graph.components.WeakComponents;

/**
 * Labels every document with the smallest id in its group, which is its component in the graph of
 * {@link SimilarPairs}. The texts are read once. All that is kept of them is messages, so only the
 * documents that have a duplicate take memory.
 */
public final class Dedup implements Job {
  /** A document's number is the partition that read it, and then its place there. */
  private static final int PLACE_BITS = 36;

  private static final Partitioner BY_READER = (document, _) -> (int) (document >>> PLACE_BITS);

  @Override
  public Program declare(Tables tables, Options options) {
    Output output = tables.output(List.of(Column.id("id"), Column.id("group")));
    FileInput files = FileInput.from(options);
    options.describe("--columns", "ID,TEXT, by name or position from 0.");
    options.describe("--ids", "64-bit numbers by default, or any strings, such as URLs.");
    options.describe("--similarity", "The least Jaccard similarity of two duplicates' shingles.");
    options.describe("--shingle", "How many consecutive words make a shingle.");
    boolean text = options.choice("--ids", "numbers", "text").equals(Optional.of("text"));
    GraphInput.Ids kind = text ? GraphInput.Ids.TEXT : GraphInput.Ids.NUMBERS;
    int shingle = (int) options.integer("--shingle", 1, 100, 5);

    Records<Document> documents =
        Records.declare(
            tables,
            "documents",
            Records.columns(
                    files, List.of("id", "text"), fields -> new Document(fields, kind, output))
                .asProse(Records.Quotes.from(options)));
    var similar = new SimilarPairs(tables, BY_READER, options.number("--similarity", 0.1, 1, 0.8));
    WeakComponents components = WeakComponents.declare(tables, similar.pairs.graph());
    IdMail ids = IdMail.declare(tables, "ids", BY_READER, text ? 6 : 1);
    IdMail members = IdMail.declare(tables, "members", Partitioner.hash(), text ? 6 : 1);
    Mailbox roots = tables.mailbox("roots", BY_READER, 1);

    Kernel<Codec.Nothing> hash =
        tables.kernel(
            "hash",
            partition -> {
              MinHash minima = new MinHash(shingle);
              long[] next = {(long) partition.index() << PLACE_BITS};
              partition
                  .of(documents)
                  .forEach(
                      document -> {
                        long number = next[0]++;
                        if (document.hasText) {
                          minima.read(document.text);
                          similar.add(partition, number, minima);
                        }
                        ids.send(partition, number, number, document.id);
                      });
            });
    Kernel<Codec.Nothing> tellRoots =
        tables.kernel(
            "tell-roots",
            partition -> partition.of(components.labels()).forEach(partition.of(roots)::send));
    Kernel<Codec.Nothing> gather =
        tables.kernel("gather", partition -> gather(partition, ids, roots, members));
    Kernel<Codec.Nothing> write =
        tables.kernel("write", partition -> write(partition, members, kind, partition.of(output)));

    return controller -> {
      controller.round(hash);
      similar.find(controller);
      components.run(controller);
      controller.pass(tellRoots);
      controller.pass(gather);
      controller.pass(write);
    };
  }

  /** Sends each document's id to a key of its group's own. */
  private static void gather(Partition partition, IdMail ids, Mailbox roots, IdMail members) {
    Mailbox.Reader root = partition.of(roots).read();
    Mailbox.Reader own = partition.of(ids.mailbox()).read();
    while (own.nextKey() && own.nextMessage()) {
      long group = root.seek(own.key()) && root.nextMessage() ? root.get(0) : own.key();
      members.send(partition, group, own.key(), ids.read(own));
    }
    partition.clear(ids.mailbox());
  }

  /**
   * One reader finds a group's smallest id, and another follows it, so a group may be of any size.
   */
  private static void write(
      Partition partition, IdMail members, GraphInput.Ids kind, Output.Lines lines) {
    Mailbox.Reader ahead = partition.of(members.mailbox()).read();
    Mailbox.Reader behind = partition.of(members.mailbox()).read();
    while (ahead.nextKey() && ahead.nextMessage() && behind.nextKey()) {
      byte[] smallest = members.read(ahead);
      while (ahead.nextMessage()) {
        byte[] id = members.read(ahead);
        smallest = Arrays.compareUnsigned(id, smallest) < 0 ? id : smallest;
      }
      while (behind.nextMessage()) {
        Document.write(Document.write(lines, members.read(behind), kind), smallest, kind).endLine();
      }
    }
  }
}
