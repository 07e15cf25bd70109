package tessera.jobs.dedup;

import java.util.List;
import java.util.Optional;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.FileInput;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Records;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.graph.GraphInput;

/** Reads each text once, and keeps only what {@link SimilarPairs} needs of it. */
final class SimilarTexts implements Duplicates {
  private final GraphInput.Ids kind;
  private final int shingle;
  private final Records<Document> documents;
  private final SimilarPairs similar;
  private final ByteMail ids;
  private final Kernel<Codec.Nothing> hash;

  SimilarTexts(Tables tables, Options options, Output output) {
    FileInput files = FileInput.from(options);
    options.describe("--columns", "ID,TEXT or ID,VECTOR, by name or position from 0.");
    options.describe("--ids", "64-bit numbers by default, or any strings, such as URLs.");
    options.describe("--shingle", "How many consecutive words make a shingle.");
    boolean text = options.choice("--ids", "numbers", "text").equals(Optional.of("text"));
    kind = text ? GraphInput.Ids.TEXT : GraphInput.Ids.NUMBERS;
    shingle = (int) options.integer("--shingle", 1, 100, 5);
    documents =
        Records.declare(
            tables,
            "documents",
            Records.columns(
                    files, List.of("id", "text"), fields -> new Document(fields, kind, output))
                .asProse(Records.Quotes.from(options)));
    similar = new SimilarPairs(tables, BY_READER, options.number("--similarity", 0.1, 1, 0.8));
    ids = ByteMail.declare(tables, "ids", BY_READER, text ? 6 : 1);
    hash = tables.kernel("hash", this::hash);
  }

  @Override
  public ByteMail ids() {
    return ids;
  }

  @Override
  public BuiltGraph pairs() {
    return similar.pairs;
  }

  @Override
  public void find(Controller controller) {
    controller.round(hash);
    similar.find(controller);
  }

  @Override
  public Output.Lines writeId(Partition partition, Output.Lines lines, byte[] id) {
    return Document.write(lines, id, kind);
  }

  private void hash(Partition partition) {
    MinHash minima = new MinHash(shingle);
    long[] next = {Duplicates.firstNumberOf(partition)};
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
  }
}
