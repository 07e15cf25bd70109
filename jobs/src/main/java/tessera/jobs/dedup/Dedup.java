package tessera.jobs.dedup;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Mailbox;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.components.WeakComponents;

/**
 * Labels every document with the smallest id in its group, which is its component in the graph of
 * {@link Duplicates}. All that is kept of the documents is messages, so only those that have a
 * duplicate take memory.
 */
public final class Dedup implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Output output = tables.output(List.of(Column.id("id"), Column.id("group")));
    options.describe(
        "--metric", "With cosine, it compares vectors, and takes --k and --neighbours too.");
    options.describe("--similarity", "The least of two duplicates; 0.8, or for vectors 0.95.");
    Duplicates duplicates =
        options.choice("--metric", "jaccard", "cosine").equals(Optional.of("cosine"))
            ? new SimilarVectors(tables, options, output)
            : new SimilarTexts(tables, options, output);
    WeakComponents components = WeakComponents.declare(tables, duplicates.pairs().graph());
    ByteMail ids = duplicates.ids();
    ByteMail members = ByteMail.declare(tables, "members", Partitioner.hash(), ids.longsPerPiece());
    Mailbox roots = tables.mailbox("roots", Duplicates.BY_READER, 1);

    Kernel<Codec.Nothing> tellRoots =
        tables.kernel(
            "tell-roots",
            partition -> partition.of(components.labels()).forEach(partition.of(roots)::send));
    Kernel<Codec.Nothing> gather =
        tables.kernel("gather", partition -> gather(partition, ids, roots, members));
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write", partition -> write(partition, members, duplicates, partition.of(output)));

    return controller -> {
      duplicates.find(controller);
      components.run(controller);
      controller.pass(tellRoots);
      controller.pass(gather);
      controller.pass(write);
    };
  }

  /** Sends each document's id to a key of its group's own. */
  private static void gather(Partition partition, ByteMail ids, Mailbox roots, ByteMail members) {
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
      Partition partition, ByteMail members, Duplicates duplicates, Output.Lines lines) {
    Mailbox.Reader ahead = partition.of(members.mailbox()).read();
    Mailbox.Reader behind = partition.of(members.mailbox()).read();
    while (ahead.nextKey() && ahead.nextMessage() && behind.nextKey()) {
      byte[] smallest = members.read(ahead);
      while (ahead.nextMessage()) {
        byte[] id = members.read(ahead);
        smallest = Arrays.compareUnsigned(id, smallest) < 0 ? id : smallest;
      }
      while (behind.nextMessage()) {
        duplicates.writeId(partition, lines, members.read(behind));
        duplicates.writeId(partition, lines, smallest).endLine();
      }
    }
  }
}
